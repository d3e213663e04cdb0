#!/usr/bin/env python3
import json,sys,glob,collections,re
for l in sys.argv[1:]:
    C=collections.Counter();T=set();turn=0
    for f in glob.glob('/tmp/storm/t-'+l+'/*'):
        for x in open(f):
            if x[0]!='{': continue
            o=json.loads(x);t=o.pop('t'); turn=max(turn,o.get('^turn',0))
            if 'send-commit' in o: T.add(t)
            for k,v in o.items(): C['unavail' if 'UNAVAIL' in k else k]+=v
    print(l,f'{2*len(T)}s turn={turn}',' '.join(f'{k}={C[k]}' for k in 'dial shaken ping notice-busy expired wasted unavail v-committed v-closed'.split()),'waits/5s',[C['wait-'+x] for x in 'ABCDEFGH'])
