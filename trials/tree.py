#!/usr/bin/env python3
"""tree.py LEAST [FUNCTION] prints the profile as a tree of calls, with each call's share of the busy time in percent."""
import subprocess, sys, re, collections
least = float(sys.argv[1]); root = [0, {}]
for s in subprocess.run('perf script -i perf.data -F comm,ip,sym,dso'.split(), capture_output=True, text=True).stdout.split('\n\n'):
    l = s.strip().split('\n')
    if not l[0].startswith('ll'): continue
    frames = [f.strip().split(' ', 1)[1] for f in reversed(l[1:])]
    user = [f for f in frames if 'kallsyms' not in f and not re.search('goexit|gowrap|-fm |systemstack', f)]; kernel = [f for f in frames if re.search('__x64_sys|exc_page_fault|asm_.*(interrupt|sysvec)', f)][:1]
    if len(sys.argv) > 2: kernel = [f for f in frames if "kallsyms" in f]
    n = root; n[0] += 1
    for f in user+kernel: n = n[1].setdefault(re.sub(r'\[.*|[(*)]', '', f.rsplit(' (', 1)[0].split('[')[0].rsplit('/', 1)[-1]), [0, {}]); n[0] += 1
def show(n, depth):
    for name, c in sorted(n[1].items(), key=lambda i: -i[1][0]):
        if 100*c[0]/root[0] < least: break
        share = 100*c[0]/root[0]; last = None
        while c[1] and (top := max(c[1].items(), key=lambda i: i[1][0]))[1][0] > .93*c[0]: last, c = top
        print(' '*depth+f'{share:.1f} {name}'+(f'>{last}' if last else '')); show(c, depth+1)
def find(n):
    for name, c in n[1].items(): show([0, {name: c}], 0) if re.search(sys.argv[2], name) else find(c)
find(root) if len(sys.argv) > 2 else show(root, 0)
