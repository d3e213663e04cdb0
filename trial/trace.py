#!/usr/bin/env python3
# builds the checkout with counters, into /tmp/storm/NAME
import json,sys,os,subprocess
R=os.environ.get('R','/work/w/storm/'); ov={}; txt={}
def patch(f,a,b):
    s=txt.get(f) or open(R+f).read()
    if a not in s: print('MISSING',f,a); return
    txt[f]=s.replace(a,b,1)
def after(f,a,b): patch(f,a,a+'\n'+b+'\n')
def before(f,a,b): patch(f,a,b+'\n'+a)
L='internal/client/link/';F='internal/server/frontend/'
after(L+'conn.go','func (p *Pool) distrust(c *conn, why error) {','tr.N("distrust "+why.Error()); p.ev("distrust "+why.Error())')
after(L+'conn.go','hello *pb.Hello) (*conn, error) {','tr.N("dial")')
after(L+'dial.go','func (p *Pool) install(c *conn) {','tr.N("install"); p.ev("install "+c.node)')
before(L+'conn.go','c.wire.Send(&pb.Request{Tag: c.ping.tag','tr.N("ping"); p.ev("ping")')
after(L+'conn.go','w := c.pending[reply.Tag]','''{k:="reply"; if reply.Tag==0 {k="notice"; if reply.BusyForMs!=0 {k="notice-busy"}; if reply.QueueEnded {k="notice-ended"}} else if reply.Tag==c.ping.tag {k="pong"} else if w==nil {k="wasted"}
if reply.SlowNode {k+="-slow"}
if reply.Status!=0 {k+=" "+reply.Status.String()+" "+reply.Detail}; tr.N(k); p.ev(k, reply.BusyForMs, reply.QueueMs)}''')
after(L+'send.go','w.copies++','''{k:="other"; if w.commit!=nil {k="commit"} else if w.request.GetPrepare()!=nil {k="prepare"}; if w.copies>1 {k+="-copy"}; tr.N("send-"+k); p.ev("send-"+k+"@"+c.node, w.request.PatienceMs)}''')
before(L+'call.go','c.rememberEnded(w, now)','''tr.N("expired"); p.ev("expired"); if now-p.expAt>15*time.Second {p.exp=0}; p.expAt=now; p.exp++; tr.N("streak-"+"_abcdefg"[min(p.exp,7):][:1]); if p.exp==3 {tr.Dump(p.evs)}''')
after(L+'pool.go','lastTag  uint64','evs []tr.Ev\nexp int\nexpAt time.Duration')
txt[L+'pool.go']+='\nfunc (p *Pool) ev(k string, n ...uint32){ if len(p.evs)>60 {p.evs=p.evs[1:]}; e:=tr.Ev{K:k,At:time.Now().UnixMilli()}; copy(e.N[:],n); p.evs=append(p.evs,e)}\n'
before(F+'overload.go','for _, e := range l.unread','tr.M("rot",int64(rotation/1e6)); tr.M("unread",int64(len(l.unread))); tr.N("survey")')
before(F+'overload.go','l.lastTurn = took','tr.M("turn",int64(took/1e6)); tr.N("turns"); tr.M("underWay",int64(l.answers.underWay)); tr.M("qt",int64(l.answers.queueTime()/1e6)); tr.M("pending",int64(len(l.pending)))')
before(F+'shed.go','call.Answer(nil)','tr.N("dropped")')
before(F+'input.go','call.Conn, call.loop, call.Arrived =','tr.N("read-"+fmt.Sprint(c.account.key.role))')
patch(F+'overload.go','sent < maxNotices','sent < tr.K("NOTICES",maxNotices)')
patch('internal/shared/transport/admission.go','max(p.rate*slower, overloadedRate)','max(p.rate*slower, float64(tr.K("ORATE",overloadedRate)))')
before('internal/shared/transport/listener.go','if s.ConnectionState().DidResume {','tr.N("shaken")')
patch('internal/testing/faults/fleet.go','f.unsettled[id] = true','tr.Begin(e.ID); f.unsettled[id] = true')
before('internal/testing/faults/fleet.go','delete(f.unsettled, id)','tr.End(e.ID,e.Outcome.String())')
patch('internal/testing/faults/run.go','r.say("auditing")','r.say("auditing"); if tr.K("QUICK",0)==1 {r.admin=nil; for _,c:=range r.fleets {c.kill()}; _=each(r.cluster.Machines(), r.cluster.PowerOff); tr.Exit()}')
exec(open('/tmp/storm/more.py').read())
for f in txt: txt[f]=txt[f].replace('import (','import (\n"github.com/ledgerlock/ledgerlock/internal/shared/tr"',1)
txt['internal/shared/tr/tr.go']='''package tr
import ("fmt";"os";"sync";"time";"encoding/json";"syscall")
var mu sync.Mutex
var m=map[string]int64{}
var out *os.File
var dumps int
type Ev struct{K string; At int64; N [2]uint32}
func N(k string){mu.Lock();m[k]++;mu.Unlock()}
func M(k string,v int64){mu.Lock();m["^"+k]=max(m["^"+k],v);mu.Unlock()}
func Dump(e []Ev){mu.Lock();dumps++;d:=dumps;mu.Unlock(); if d<4 {s:="";for _,x:=range e{s+=fmt.Sprintf(" | %.1f %s %v",float64(x.At%1000000)/1000,x.K,x.N)};fmt.Fprintln(out,"#",s)}}
var ks sync.Map
func Exit(){os.Exit(0)}
func K(k string,d int) int {if v,ok:=ks.Load(k);ok {return v.(int)}; fmt.Sscan(os.Getenv(k),&d); ks.Store(k,d); return d}
var ids=map[[16]byte]time.Time{}
func Begin(id [16]byte){if _,ok:=ids[id];!ok {ids[id]=time.Now()}}
func End(id [16]byte,o string){if t,ok:=ids[id];ok {delete(ids,id); N("v-"+o); N("wait-"+"ABCDEFGH"[min(int(time.Since(t).Seconds()/5),7):][:1])}}
func init(){ d:=os.Getenv("TRACE"); if d==""{return}
out,_=os.Create(fmt.Sprint(d,"/",os.Getpid()))
go func(){var last int64; for{time.Sleep(time.Until(time.Now().Truncate(2*time.Second).Add(2*time.Second)));mu.Lock();o:=m;m=map[string]int64{};mu.Unlock()
var r syscall.Rusage; syscall.Getrusage(0,&r); c:=(r.Utime.Nano()+r.Stime.Nano())/1e6; o["cpu"]=c-last; last=c
o["t"]=time.Now().Unix()/2*2;b,_:=json.Marshal(o);fmt.Fprintln(out,string(b))}}()}
'''
for f,s in txt.items():
    p='/tmp/storm/ov/'+f.replace('/','_'); open(p,'w').write(s); ov[R+f]=p
json.dump({'Replace':ov},open('/tmp/storm/ov.json','w'))
os.makedirs('/tmp/storm/'+sys.argv[1],exist_ok=True)
sys.exit(subprocess.call(([] if 'R' in os.environ else ['/work/team/bin/on']+sys.argv[2:])+['go','build','-overlay','/tmp/storm/ov.json','-o','/tmp/storm/'+sys.argv[1]+'/','./cmd/ledgerlock','./cmd/ledgerlock-faults'],cwd=R))
