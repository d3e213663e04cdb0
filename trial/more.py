S='internal/server/access/strain.go'
patch(S,'l.limit.Store(int64(max(lateAfter, usualDelays*usualDelay())))','tr.M("delay",int64(usualDelay()/1e3)); l.limit.Store(int64(max(time.Duration(tr.K("LATE",25))*time.Millisecond, time.Duration(tr.K("DELAYS",3))*usualDelay())))')
patch('internal/shared/transport/admission.go','p.rate = firstRate','p.rate = float64(tr.K("FIRST",firstRate))')
if os.environ.get('LIGHT'):
    for f in list(txt):
        if f not in (S,'internal/shared/transport/admission.go'): del txt[f]
