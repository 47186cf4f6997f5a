"""Phones in network namespaces of their own, each behind a link with a rate, a queue and a delay in each direction. Call own_network first."""
from apps import *

import collections, fcntl, select, struct

numbers = itertools.count(1)


def sh(*argv):
    done = run(*argv)
    need(done.returncode == 0, f"{argv}: {done.stderr}")


def tun(name):
    fd = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(fd, 0x400454CA, struct.pack("16sH", name.encode(), 0x1001))
    return fd


class Way:
    """One direction: kbit/s, the seconds of traffic that its queue holds, and its delay. Nothing leaves before paused_until, and nothing is lost but at a full queue."""

    def __init__(self, source, sink, kbit, queue, delay):
        self.kbit, self.queue, self.delay, self.paused_until, self.carried, self.drops = kbit, queue, delay, 0, 0, lambda packet: False
        threading.Thread(target=self.carry, args=(source, sink), daemon=True).start()

    def carry(self, source, sink):
        line, free = collections.deque(), 0
        with contextlib.suppress(OSError):
            while True:
                if select.select([source], [], [], max(0, line[0][0] - time.time()) if line else None)[0]:
                    packet, now = os.read(source, 2048), time.time()
                    start = max(free, now, self.paused_until)
                    if start - max(now, self.paused_until) <= self.queue and not self.drops(packet):
                        free = start + len(packet) / (self.kbit * 125)
                        line.append((free + self.delay, packet))
                while line and line[0][0] <= time.time():
                    self.carried += os.write(sink, line.popleft()[1])


class Link:
    """prefix runs a program on the phone, from where the cluster's loopback addresses lie beyond the link."""

    def __init__(self, c, up=20000, down=20000, queue=0.1, trip=0.06, udp=True, congestion="cubic"):
        n = next(numbers)
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 1800"], stdout=subprocess.PIPE)
        c.restarted.append(holder)
        holder.stdout.readline()
        self.prefix = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        near, far = tun(f"phone{n}"), tun(f"mast{n}")
        sh("ip", "link", "set", f"phone{n}", "netns", holder.pid)
        for prefix, name, own in (self.prefix, f"phone{n}", 2), ([], f"mast{n}", 1):
            sh(*prefix, "sh", "-c", f"echo 1 > /proc/sys/net/ipv4/conf/{name}/route_localnet && ip addr add 10.9.{n}.{own}/24 dev {name} && ip link set {name} up")
        sh(*self.prefix, "ip", "route", "add", "127.0.0.1/32", "via", f"10.9.{n}.1", "src", f"10.9.{n}.2", "congctl", congestion)
        self.up, self.down = Way(near, far, up, queue, trip / 2), Way(far, near, down, queue, trip / 2)
        if not udp:
            self.up.drops = lambda packet: packet[9] == 17

    def become(self, up, down, queue, trip=0.06):
        for way, kbit in (self.up, up), (self.down, down):
            way.kbit, way.queue, way.delay = kbit, queue, trip / 2

    def transfer(self, c, way):
        """Another app on the phone keeps one TCP connection busy, "up" or "down", for at most five minutes."""
        door = socket.create_server(("127.0.0.1", 0))
        door.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        code = "import socket,sys,time\ns=socket.create_connection(('127.0.0.1',int(sys.argv[1])));t=time.time()\nwhile time.time()<t+300: s.sendall(bytes(9999)) if sys.argv[2]=='up' else s.recv(99999)"
        child = subprocess.Popen([*self.prefix, sys.executable, "-c", code, str(door.getsockname()[1]), way], stderr=subprocess.DEVNULL)
        c.restarted.append(child)

        def serve():
            with contextlib.suppress(OSError), door, door.accept()[0] as peer:
                while peer.recv(99999) if way == "up" else not peer.sendall(bytes(9999)):
                    pass
        threading.Thread(target=serve, daemon=True).start()
        return child

    def pause(self, seconds):
        self.up.paused_until = self.down.paused_until = time.time() + seconds
