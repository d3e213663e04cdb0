#!/usr/bin/env python3
import json,sys,glob,collections,re
C=collections.defaultdict(collections.Counter);N=collections.defaultdict(list)
for f in sorted(glob.glob(sys.argv[1]+'/*')):
    for l in open(f):
        if l[0]!='{': continue
        o=json.loads(l);t=o.pop('t')
        if 'turns' in o: N[t].append(o)
        else:
            for k,v in o.items(): C[t][re.sub(r'\d+','',k)[:56]]+=v
for t in sorted(C):
    c=C[t]
    if c['send-commit']+c['expired']<1: continue
    print(t%1000,', '.join(f'{k}={v}' for k,v in sorted(c.items()) if v>15))
    if len(sys.argv)>2: print('     ',' '.join(k+'='+'/'.join(str(o.get(k,0)) for o in N[t]) for k in ['cpu','^rot','^unread','^turn','^underWay','^qt','dropped']))
