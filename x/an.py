import sys,glob,collections,bisect
ev=[]
for f in glob.glob(sys.argv[1]+'/*'):
    for l in open(f):
        p=l.split()
        if len(p)==4: ev.append((int(p[0]),p[1],int(p[2]),int(p[3]),f))
t0=min(e[0] for e in ev if e[1]=='tick')+4e6
t1=max(e[0] for e in ev if e[1]=='tick')-2e5; P=collections.defaultdict(list)
D=collections.defaultdict; T=D(lambda:D(list)); W=D(list); S=D(list)
for t,n,k,m,f in sorted(ev):
    if t<t0: continue
    if t>t1: continue
    if n[0]=='P': P[n[1:]].append(m)
    elif n=='write': W[f].append(t)
    elif n=='s1': S['sync'].append(m)
    elif n=='s0': S['KB'].append(m)
    else:
        T[(n[:2]=='l_',n in('got','cmerge'),k)][n].append((t,f))
        if n=='tick': S['late'].append(m)
def nxt(f,t):
    i=bisect.bisect_left(W[f],t); return W[f][min(i,len(W[f])-1)]
for (l,c,k),d in T.items():
    a=lambda n:d[n][0][0]; z=lambda n:d[n][-1][0]
    if l:
        if len(d['l_ack'])>1 and d['l_sent']:
            S['Hlog' if k>=1e9 else 'Clog'].append(d['l_ack'][1][0]-a('l_sent'))
    elif c:
        if d['got'] and d['cmerge']: S['deliver']+= [t-a('cmerge') for t,_ in d['got']]
    elif all(d[n] for n in 'tick sent w_in w_out flushed f_in c_in c_out f_out done merge'.split()):
        to,f=d['w_out'][-1]; ti=[t for t,g in d['w_in'] if g==f][-1]; w=nxt(f,ti); cw=nxt(d['c_in'][0][1],a('c_in'))
        ch=[('',a('tick')),('send',z('sent')),('>host',ti),('beat',w),('log',to),('>cli',a('flushed')),('>gw',a('f_in')),('>lead',a('c_in')),('batch',cw),('clog',a('c_out')),('<gw',a('f_out')),('<cli',a('done'))]
        for (_,x),(n,y) in zip(ch,ch[1:]): S[n].append(y-x)
        S['out>lead'].append(a('c_in')-to)
        S['merge'].append(z('merge')-a('c_out'))
span=(max(e[0] for e in ev if e[1]=='tick')-t0)/1e6
o=''
for n in '>host beat log >cli >gw >lead batch clog <gw <cli out>lead merge deliver Hlog Clog sync'.split():
    v=sorted(S[n])
    if v: o+='%s %.2f/%.1f '%(n,sum(v)/len(v)/1e3,v[len(v)*99//100]/1e3)
print(o,'syncs/s %d'%(len(S['sync'])/span/3),'writes/s',sorted(int(len(v)/span) for v in W.values()))
print(*['%s %dx%.1f/%.1f'%(n[:12],len(v),sum(v)/len(v)/1e3,max(v)/1e3) for n,v in sorted(P.items(),key=lambda x:-sum(x[1]))[:5]])
