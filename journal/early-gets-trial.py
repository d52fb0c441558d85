#!/usr/bin/env python3
"""Three ways to keep an early GET from a cache, behind a real nginx. Usage: ideas.py NGINX SCRATCH PORT"""
import http.client, http.server, os, random, subprocess, sys, threading, time
nginx, D, P = sys.argv[1], sys.argv[2], int(sys.argv[3]); os.makedirs(D, exist_ok=True)
world = [0]
class Origin(http.server.BaseHTTPRequestHandler):
    def do_GET(s):
        body = str(world[0]).encode(); s.send_response(200); s.send_header('Content-Length', len(body)); s.end_headers(); s.wfile.write(body)
    def log_message(*_): pass
threading.Thread(target=http.server.ThreadingHTTPServer(('127.0.0.1', P), Origin).serve_forever, daemon=True).start()
ON = 'proxy_cache z; proxy_cache_valid 200 60s;'
SETUPS = {'none': '', 'url': ON, 'arg': ON + 'proxy_cache_key $uri$arg_service;', 'min2': ON + 'proxy_cache_min_uses 2;', 'min9': ON + 'proxy_cache_min_uses 9;'}
temp = ''.join(f'{k}_temp_path {D}/t;' for k in ('client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'))
open(D + '/n.conf', 'w').write(f'user root root; daemon off; master_process off; pid {D}/pid; events {{}} http {{ access_log off; {temp} proxy_cache_path {D}/z keys_zone=z:4m; server {{ listen 127.0.0.1:{P + 1};'
  + ''.join(f'location /{n}/ {{ proxy_pass http://127.0.0.1:{P}; {c} }}' for n, c in SETUPS.items()) + '} }')
server = subprocess.Popen([nginx, '-p', D, '-e', D + '/errors', '-c', D + '/n.conf']); time.sleep(1)
def get(target, **headers):
    c = http.client.HTTPConnection('127.0.0.1', P + 1); c.request('GET', target, headers=headers); r = c.getresponse()
    return r.status, r.read().decode()
def is_stale(target):
    world[0] += 1
    return get(target)[1] != str(world[0])
respell = lambda v: '%%%02X' % ord(v[0]) + ''.join(random.choice((c, '%%%02X' % ord(c))) for c in v[1:])
random.seed(1)
try:
    for n in SETUPS:
        stale = lambda way, target: sum(is_stale(f'/{n}/{way}?service={target()}') for _ in range(100))
        get(f'/{n}/look?service=a'); get(f'/{n}/look?service=a')
        get(f'/{n}/if?service=a')
        print(n, '| stale early reads in 100: respelled db', stale('a', lambda: respell('db')), ', cart', stale('b', lambda: respell('cart')),
              ', database-primary', stale('c', lambda: respell('database-primary')), ', with a parameter', stale('d', lambda: f'cart&_={random.getrandbits(64):x}'),
              '| stale after a plain repeat:', is_stale(f'/{n}/look?service=a'), '| If-Match gets', get(f'/{n}/if?service=a&_=1', **{'If-Match': '"x"'})[0])
finally:
    server.terminate()
