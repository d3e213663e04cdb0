#!/usr/bin/env python3
"""run.py 'RATE SECONDS SWITCHES[/EVEN_NODES] [PHASE...] [--flag...]'... measures trial switches. Phases take turns, a second each.
A job that begins with ! is a shell command."""
import hashlib, math, threading, re, json, os, statistics as st, subprocess, sys, tempfile, time, glob, shutil
root = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
def cpu(pid, field=0):
    try: return sum(int(open(f).read().split()[field]) for f in glob.glob(f'/proc/{pid}/task/*/schedstat')) / 1e3
    except OSError: return 0
def cores(spec):
    a, b = map(int, spec.split('-')); rows = [list(map(int, l.split()[1:])) for l in open('/proc/stat').readlines()[1+a:2+b]]
    return sum(r[3]+r[4] for r in rows)/100, sum(r[7] for r in rows)/100
def disk(): return int(open('/sys/block/vda/stat').read().split()[6])*512/1e6
def effects(rows, k):
    # A robust fit to the changes from slot to slot, so that a drifting host cancels out.
    pairs = [([y-x for x, y in zip(a[0], b[0])], 100*math.log(max(b[k], .1)/max(a[k], .1))) for a, b in zip(rows, rows[1:])]; beta = [0.]*len(rows[0][0])
    for _ in range(20):
        for j in range(len(beta)):
            left = [y-sum(u*v for u, v in zip(x, beta)) for x, y in pairs]; spread = 1.5*st.median(map(abs, left))
            beta[j] += sum(x[j]*max(min(e, 1.3*spread), -1.3*spread) for (x, _), e in zip(pairs, left))/max(sum(x[j]**2 for x, _ in pairs), 1)
    return beta, 1.3*spread/math.sqrt(len(pairs)/2)
for job in sys.argv[1:]:
    job = job.strip()
    if job[0] == '!': subprocess.run(job[1:], shell=True); continue
    rate, secs, x, *rest = job.split(); rate, secs = int(rate), int(secs)
    flags = [f for f in rest if f.startswith('--') and f not in ('--few', '--perf', '--trace', '--series', '--brief')] + ([] if '--few' in rest else ['--fleet']); phases = [f for f in rest if not f.startswith('--')]
    d = tempfile.mkdtemp(dir='/dev/shm'); x, _, even = x.partition('/')
    env = dict(os.environ, LEDGERLOCK=root+'/trials/ll.sh', LOG_DIR=d, X_EVENTS=d+'/events', X=('slow=15,' if rate > 50000 else '')+x, X_EVEN=even, X_FILE=d+'/x'); env.setdefault('LL', root+'/ll'); env['PATH'] += ':'+root
    for s in x.split(','):
        if s[0].isupper(): env[s.split('=')[0]] = s.split('=', 1)[1]
    vary = []
    if 'slot=' in x: vary, phases, slot = phases, [], int(re.search(r'slot=(\d+)', x)[1])/1e3; env['X_VARY'] = ' '.join(vary)
    p = subprocess.Popen([root+'/benchmarks/ledgerlock.sh', str(rate), '--keep', '--json', '--duration', f'{secs}s', '--interval', '50ms' if vary else '250ms' if phases else '100ms'] + flags, env=env, stdout=open(d+'/out', 'w'), stderr=open(d+'/err', 'w'))
    samples, loads, disks, queued, ready = {}, {}, {}, {}, 0
    fine = {}
    def meter():
        while p.poll() is None:
            n = int(time.time()/slot)+1; time.sleep(max(n*slot-time.time(), 0)); fine[n] = sum(cpu(open(f).read().strip()) for f in glob.glob(d+'/*.pid')), time.time()
    if vary: (metering := threading.Thread(target=meter)).start()
    while p.poll() is None:
        t = int(time.time()+.05)+1; time.sleep(max(t-.04-time.time(), 0))
        if phases: open(d+'/x', 'w').write(phases[t % len(phases)])
        time.sleep(max(t-time.time(), 0))
        loads[t] = cores(env.get('LOAD_CPUS', '12-31')); disks[t] = disk()
        samples[t] = [cpu(open(f).read().strip()) for f in sorted(glob.glob(d+'/*.pid'))] + list(cores(env.get('SERVER_CPUS', '0-11')))
        queued[t] = sum(cpu(open(f).read().strip(), 1) for f in glob.glob(d+'/*.pid'))
        parts = glob.glob(d+'/part*.log'); ready += '--few' in rest or bool(parts) and all('\nready' in open(f).read() for f in parts)
        if ready == 4 and '--trace' in rest: open(d+'/x.trace', 'w'); open(d+'/x.pprof', 'w')
        if ready == 8 and '--perf' in rest: subprocess.Popen(f"perf record -q -F 1000 -g -C {env.get('SERVER_CPUS', '0-11')} -o {root}/trials/perf.data sleep 5", shell=True)
    if vary: metering.join()
    try: r = json.load(open(d+'/out'))
    except ValueError: print(job, 'FAILED', open(d+'/err').read()[-300:]); continue
    start = float(subprocess.check_output(['date', '-d', r['from'], '+%s.%N'])); ts = range(int(start)+1, int(start+secs))
    used = [(b-a)/len(ts) for a, b in zip(samples[ts[0]], samples[ts[-1]+1])]; done = r['per_s']
    print(f"{rate} {x}/{even}: {done:.0f}/s {r['p50_ms']:.2f};{r['p99_ms']:.1f} {r['server_cpu_us_per_commit']}us {r['server']['memory_bytes']>>20}M load {r['load']['cores']:.1f} wrong {r['wrong']}",
          f"anch {sum(used[:3])/done:.1f} nodes", *[f'{u/done:.2f}' for u in used[3:-2][:4]], f'runq {(queued[ts[-1]+1]-queued[ts[0]])/len(ts)/1e6:.1f} idle {used[-2]:.1f} steal {used[-1]:.2f} {(disks[ts[-1]+1]-disks[ts[0]])/len(ts):.0f}MB/s')
    lines = list(map(str.split, open(d+'/events')))
    def stages(some):
        sums = {}
        for k, t, n, ns in (l for l in lines if len(l) == 4 and int(l[1]) in some): a = sums.setdefault(k, [0, 0]); a[0] += int(n); a[1] += int(ns)
        return ' '.join(f'{k} {n/len(some):.0f}x{ns/n/1e6:.2f}' for k, (n, ns) in sorted(sums.items()) if k != 'rotate')
    iv = r['intervals']
    if '--brief' not in rest: print('  ', stages(ts))
    if vary:
        rows = []
        for n in range(int((start+2)/slot), int((start+secs)/slot)):
            whole = [i for i in iv if n*slot <= start+i['at_s']+.025 < (n+1)*slot]; mine = [i for i in whole if n*slot+.01 <= start+i['at_s'] <= (n+1)*slot-.05]
            rows.append(([b & 1 for b in hashlib.sha256(str(n).encode()).digest()[:len(vary)]], st.median(i['p50_ms'] for i in mine), st.median(i['p99_ms'] for i in mine), (fine[n+1][0]-fine[n][0])/(fine[n+1][1]-fine[n][1])/rate if n in fine and n+1 in fine else r['server_cpu_us_per_commit']))
        fits = [effects(rows, k) for k in (1, 2, 3)]
        print('  usual', *[f'{st.median(r[k] for r in rows):.2f}' for k in (1, 2, 3)], 'error', *[f'{f[1]:.1f}%' for f in fits])
        for n, name in enumerate(vary): print(f'  {name}:', *[f'{f[0][n]:+.1f}%' for f in fits])
        rest.append('--brief')
    elif '--series' in rest:
        for k in '_notice', '_prepare', '_keys': print('  ', k, *[sum(int(l[2]) for l in lines if len(l) == 4 and l[0] == k and int(l[1]) == t)//1000 for t in range(ts[0]-2, ts[-1])])
        print('   us', *[f'{(sum(samples[t+1][:-2])-sum(samples[t][:-2]))/rate:.0f}' for t in range(ts[0]-2, ts[-1])])
    if not phases and not vary: print('   worst', *[f"{max(i['p99_ms'] for i in iv[k:k+10]):.0f}" for k in range(0, len(iv), 10)])
    if not phases and '--brief' not in rest:
        ev = [(l[0], int(l[1])/1e3, int(l[2])) for l in lines if len(l) == 3 and l[0] not in ('durable', 'logwait') and l[0][0] != '_']
        for f in glob.glob(d+'/node*.log')+glob.glob(d+'/part*.log')+[d+'/err']:
            text = open(f).read(); began = re.findall(r'^began (\S+)', text, re.M)
            for at, *ms in re.findall(r'gc \d+ @([\d.]+)s \d+%: ([\d.]+)\+([\d.]+)\+([\d.]+) ms', text) if began else []:
                took = sum(map(float, ms)); ev.append(('gc' if 'node' in f else 'loadgc', float(began[0])+float(at)+took/1e3, int(took)))
        def during(i): return [(k, t) for k, e, t in ev if e > start+i['at_s'] and e-t/1e3 < start+i['at_s']+.12]
        slow = sorted(iv, key=lambda i: -i['p99_ms'])[:len(iv)//12]
        def share(k, some): return 100*sum(k in dict(during(i)) for i in some)//len(some)
        print('  ', f"usual {st.median(i['p99_ms'] for i in iv):.1f}", *[f'{k} {share(k, slow)}/{share(k, iv)}' for k in sorted({e[0] for e in ev}) if share(k, slow)])
        print('  ', *[f"@{i['at_s']:.1f}:"+','.join(f'{k}{t}' for k, t in dict(sorted(during(i))).items()) for i in slow[:4]])
        if r['p99_ms'] > 60:
            step = 1+secs//20; some = ts[:-step:step]
            print('   idle', *[f'{(samples[t+step][-2]-samples[t][-2])/step:.1f}' for t in some], 'MB/s', *[f'{(disks[t+step]-disks[t])/step:.0f}' for t in some])
    for n, phase in enumerate(phases):
        mine = [i for i in iv if int(start+i['at_s']) == int(start+i['at_s']+.25) and int(start+i['at_s']) % len(phases) == n]
        own = [t for t in ts if t % len(phases) == n]
        us = st.median(sum(samples[t+1][:-2])-sum(samples[t][:-2]) for t in own)/rate
        print(f"  {phase}: {st.median(i['p50_ms'] for i in mine):.2f};{st.median(i['p99_ms'] for i in mine):.1f};{st.mean(i['p99_ms'] for i in mine):.1f} {us:.1f}us", stages(own) if 'STAGES' in env else '')
    sys.stdout.flush(); shutil.rmtree(d); subprocess.run(['sync', '-f', env.get('TMPDIR', '/tmp')])
