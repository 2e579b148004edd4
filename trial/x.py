#!/usr/bin/env python3
"""x.py PLAN: each call plays the next paragraph of PLAN. A line is: BUILD [ENV=..] drill options"""
import json,os,pathlib,re,shutil,struct,subprocess,sys
c=pathlib.Path('/tmp/slot'); n=int(c.read_text()) if c.exists() else 0; c.write_text(str(n+1))
paras=open(sys.argv[1]).read().strip().split('\n\n')
if n>=len(paras): sys.exit(0)
lines=paras[n].split('\n'); room=1950//len(lines); outs=[]
if n==0: outs.append('avx512' if 'avx512f' in open('/proc/cpuinfo').read() else 'avx2'); outs[-1]+=' rt '+open('/proc/sys/kernel/sched_rt_runtime_us').read().strip()
steal=lambda:int(open('/proc/stat').readline().split()[8])
for line in lines:
    w=line.split(); env=dict(x.split('=') for x in w[1:] if '=' in x); rest=[x for x in w[1:] if '=' not in x]
    open('/dev/shm/board','wb').write(bytes(4096)); shutil.rmtree('/tmp/o',ignore_errors=True); s=steal()
    try: p=subprocess.run([f'/tmp/bin/{w[0]}','drill',f'drills/{rest[0]}.toml','--out','/tmp/o',*rest[1:]],env={**os.environ,'FL_BOARD':'/dev/shm/board',**env},capture_output=True,text=True,timeout=150); r=json.load(open('/tmp/o/report.json'))
    except Exception as e: outs.append(f'{w[0]} {rest[0]} broke {str(e)[:60]}'); continue
    k=r['cores']; bad='+'.join([str(c['check']) for c in r['checks'] if c['failures']]+['m']*bool(r['mishaps']))
    t=f"{w[0]} {','.join(v for e,v in env.items() if e not in('FL_NOSHED','FL_PUSH'))} {rest[0][:6]}: {'ok' if r['passed'] else 'F'+bad} rep{r['repeats']} stl{r['stalled_frames']} cut{r['cut_ms']['p99']:.0f} x{r['wan_bytes']/r['needed_bytes']:.2f} g{k['venue']:.2f} r{k['router']:.2f} x{k['receiver']:.2f} ={sum(v for a,v in k.items() if a!='emulator'):.2f} e{k['emulator']:.1f} up{r.get('carrying_s',r['on_air_s']):.1f} st{(steal()-s)//100}"
    a=struct.unpack('136q',open('/dev/shm/board','rb').read(136*8))[8:]
    for role,kind,name in((0,0,'gl'),(1,0,'rl'),(1,1,'ra'),(2,0,'xl')):
        h=a[role*16+kind*8:][:7]
        if sum(h)>2000: t+=f' {name}'+'/'.join(f'{10000*sum(h[i:])/sum(h):.0f}' for i in((3,4,5) if kind else (2,3,4)))
    why=[e for c in r['checks'] for e in c['examples'][:1] if 'no excuse' not in e]+r['mishaps']+r.get('shedding',[])[:1]+[e for c in r['checks'] for e in c['examples'][1:]]
    why=re.sub(r'frame \d{8,} |alarm overloaded starts for |The workers of \S+ cannot keep up: |Shed, [^|]*','',' | '.join(why))
    outs.append((t+' '+why)[:room-1])
print('\n'.join(outs))
