# The return of 900,000 appliances

## The question

After an outage, with one of three sites still down, do 99% of 900,000 appliances have a verified head and their pending verdicts within 60 s?

One machine can't answer that. It [holds 90,000](signs-of-life.md), whose clients take more of its cores than the servers do, and its lost site answers with resets in place of silence.
The smallest cluster that can has the target's servers, 24 machines of 8 cores in three sites, with 18 anchors, and 30 machines of 8 cores for the appliances.

The first run failed, since `status` got no answer. The second asks whether the fixes hold there. What congested its network does not exist on loopback.
