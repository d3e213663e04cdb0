# Transport: length-prefixed protobuf over TLS, for everything

Figures marked † come from measurements that preceded the code. We did not measure them again.

## The problem

A cluster holds 60,000 mostly idle connections, and must also take 200,000 commits a second at 40 µs each.
The transport alone could use all of that.

| With 5,000 TLS connections | µs a request† | KiB a connection† |
|---|---|---|
| grpc-go unary, default / tuned | 120 / 87 | 93 / 53 |
| connect-go over HTTP/2 / HTTP/1.1 | 145 / 82 | 72 / 53 |
| Length-prefixed protobuf | 41-48 | 32-38 |

We chose the last. A connection has one reading task. A writing task exists only while something waits, and takes
all that does, from a shared pool of buffers. Go's TLS makes a system call for each 16 KiB record, so the
connection under it gathers them into one.

## Administration uses the same frames

The design had Connect for administration. That needs a second port or protocol sniffing, a second place where roles are
checked, and an HTTP stack that the simulator can't run. There are two admin calls, and both have to be routed to a leader like
any other. So they are ordinary requests, and scripts use the command line's `--json`. The loss is that
`curl` can't call them.

## Who signs a forwarded reply

If the node that a client is connected to signed, each connection would need one certificate, and forwarded statements would share
that node's signatures. But a node with a restored disk may forward while it repairs, and it should put its
name to nothing. So the leader signs, and each certificate crosses each connection once.

## Certificates and clocks

An appliance with a wrong clock must connect. So both ends check the peer against the cluster's CA and its role, and only
servers check expiry. Host names are not in certificates, which lets a load balancer stand in front.
Session resumption is off: it would save 250 µs of 700†, and needs ticket keys shared between nodes to help after a failover.

## Distant links

On an emulated link with a 600 ms round trip and 2% loss, a `Put` of 1 MiB took 26.7 s with CUBIC, which slows down at every loss, and 1.8 s with BBR.
At first the manual only told users so, which left the default wrong for the very links that the product is for. Now both ends ask for BBR on a socket
whose round trip is 50 ms or more. With CUBIC as the route's default, that `Put` took 2.1 s (one call, as root). Linux may refuse a process that isn't root, and it then keeps what it had.
Nearer sockets keep the system's choice: on loopback we saw no difference between the two.
