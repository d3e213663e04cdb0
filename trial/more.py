if 'retries.go' in os.listdir(R+F):
    after(F+'overload.go','func (l *loop) expect(c *Conn) {','if tr.K("ADOPT",1)==0 && c.stream.Peer().Role==pki.Client {return}')
else:
    patch(F+'overload.go','if c.stream.Peer().Role != pki.Client {','if c.stream.Peer().Role != pki.Client || tr.K("ADOPT",0)==1 {')
    pass
if 'again :=' in open(R+L+'conn.go').read(): before(L+'conn.go','if c.doubt != nil {\n\t\tp.startSearch()','if tr.K("AGAIN",1)==0 {again=quiet}')
before('internal/shared/transport/listener.go','socket := l.sockets.add(raw)','if tr.K("YIELD",0)==1 {runtime.Gosched()}')
