#!/usr/bin/env python3
"""run.py 'RATE SECONDS SWITCHES[/EVEN_NODES] [PHASE...] [--flag...]'... measures trial switches. Phases take turns, a second each."""
import re, json, os, statistics as st, subprocess, sys, tempfile, time, glob, shutil
root = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
def cpu(pid):
    try: return sum(int(open(f).read().split()[0]) for f in glob.glob(f'/proc/{pid}/task/*/schedstat')) / 1e3
    except OSError: return 0
def cores(spec):
    a, b = map(int, spec.split('-')); rows = [list(map(int, l.split()[1:])) for l in open('/proc/stat').readlines()[1+a:2+b]]
    return sum(r[3]+r[4] for r in rows)/100, sum(r[7] for r in rows)/100
for job in sys.argv[1:]:
    rate, secs, x, *rest = job.split(); rate, secs = int(rate), int(secs)
    flags = [f for f in rest if f.startswith('--') and f != '--few'] + ([] if '--few' in rest else ['--fleet']); phases = [f for f in rest if not f.startswith('--')]
    d = tempfile.mkdtemp(dir='/dev/shm'); x, _, even = x.partition('/')
    env = dict(os.environ, LEDGERLOCK=root+'/trials/ll.sh', LOG_DIR=d, X_EVENTS=d+'/events', X=x, X_EVEN=even); env.setdefault('LL', root+'/ll')
    for s in x.split(','):
        if s[0].isupper(): env[s.split('=')[0]] = s.split('=', 1)[1]
    if phases: env['X_FILE'] = d+'/x'
    p = subprocess.Popen([root+'/benchmarks/ledgerlock.sh', str(rate), '--keep', '--json', '--duration', f'{secs}s', '--interval', '250ms' if phases else '100ms'] + flags, env=env, stdout=open(d+'/out', 'w'), stderr=open(d+'/err', 'w'))
    samples, loads = {}, {}
    while p.poll() is None:
        t = int(time.time()+.05)+1; time.sleep(max(t-.04-time.time(), 0))
        if phases: open(d+'/x', 'w').write(phases[t % len(phases)])
        time.sleep(max(t-time.time(), 0))
        loads[t] = cores(env.get('LOAD_CPUS', '12-31'))
        samples[t] = [cpu(open(f).read().strip()) for f in sorted(glob.glob(d+'/*.pid'))] + list(cores(env.get('SERVER_CPUS', '0-11')))
    try: r = json.load(open(d+'/out'))
    except ValueError: print(job, 'FAILED', open(d+'/err').read()[-300:]); continue
    start = float(subprocess.check_output(['date', '-d', r['from'], '+%s.%N'])); ts = range(int(start)+1, int(start+secs))
    used = [(b-a)/len(ts) for a, b in zip(samples[ts[0]], samples[ts[-1]+1])]; done = r['per_s']
    print(f"{rate} {x}/{even}: {done:.0f}/s {r['p50_ms']:.1f};{r['p99_ms']:.1f} {r['server_cpu_us_per_commit']}us {r['server']['memory_bytes']>>20}M load {r['load']['cores']:.1f} wrong {r['wrong']}",
          f"anchors {sum(used[:3])/done:.1f} nodes", *[f'{u/done:.2f}' for u in used[3:-2][:4]], f'idle {used[-2]:.1f} steal {used[-1]:.2f}')
    if not phases:
        iv = r['intervals']; print('   worst', *[f"{max(i['p99_ms'] for i in iv[k:k+10]):.0f}" for k in range(0, len(iv), 10)])
        ev = [(k, int(e)/1e3, int(t)) for k, e, t in map(str.split, open(d+'/events'))]
        for f in glob.glob(d+'/node*.log')+glob.glob(d+'/part*.log')+[d+'/err']:
            text = open(f).read(); began = re.findall(r'^began (\S+)', text, re.M)
            for at, *ms in re.findall(r'gc \d+ @([\d.]+)s \d+%: ([\d.]+)\+([\d.]+)\+([\d.]+) ms', text) if began else []:
                took = sum(map(float, ms)); ev.append(('gc' if 'node' in f else 'loadgc', float(began[0])+float(at)+took/1e3, int(took)))
        def during(i): return [(k, t) for k, e, t in ev if e > start+i['at_s'] and e-t/1e3 < start+i['at_s']+.12]
        slow = sorted(iv, key=lambda i: -i['p99_ms'])[:len(iv)//12]
        def share(k, some): return 100*sum(k in dict(during(i)) for i in some)//len(some)
        print('  ', *[f'{k} {share(k, slow)}/{share(k, iv)}' for k in sorted({e[0] for e in ev}) if share(k, iv)])
        print('  ', *[f"@{i['at_s']:.1f}:"+','.join(f'{k}{t}' for k, t in dict(sorted(during(i))).items()) for i in slow[:3]])
        if r['p99_ms'] > 100:
            some = range(int(start)-1, int(start)+min(secs, 15))
            print('   idle', *[f'{samples[t+1][-2]-samples[t][-2]:.1f}' for t in some], 'load idle', *[f'{loads[t+1][0]-loads[t][0]:.0f}' for t in some])
    for n, phase in enumerate(phases):
        mine = [i for i in r['intervals'] if int(start+i['at_s']) == int(start+i['at_s']+.25) and int(start+i['at_s']) % len(phases) == n]
        us = st.median(sum(samples[t+1][:-2])-sum(samples[t][:-2]) for t in ts if t % len(phases) == n)/rate
        print(f"  {phase}: {st.median(i['p50_ms'] for i in mine):.2f};{st.median(i['p99_ms'] for i in mine):.1f};{max(i['p99_ms'] for i in mine):.0f} {us:.1f}us")
    sys.stdout.flush(); shutil.rmtree(d)
