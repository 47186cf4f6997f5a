"""Runs the Go client as a child process, and opens connections to it.

The proxy listens at no address. Its standard input is one of a pair of sockets, and each connection is a new pair,
of which it is sent one end. It stops when every process that holds the first pair's other end has closed it or died.
"""

import array
import contextlib
import os
import resource
import select
import socket
import subprocess
import threading
import weakref
from pathlib import Path

from ._errors import Error

_PROGRAM = Path(__file__).with_name("blindlot-proxy")
# Seconds that the proxy may take to accept a connection, or to stop. It gives open answers 12 s when it stops.
_PATIENCE = 30.0

# A fork waits for the lock, so that the new process inherits no socket or pipe that is only half set up.
_lock = threading.RLock()
_connections: weakref.WeakSet[socket.socket] = weakref.WeakSet()


class _Connection(socket.socket):
    """A socket that is in _connections until it is closed or collected."""

    def close(self) -> None:
        _connections.discard(self)
        super().close()


def has_room() -> bool:
    """Return whether another connection would leave the app half of the descriptors that it may open."""
    return len(_connections) < resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 2


def _after_fork_in_child() -> None:
    for connection in list(_connections):
        connection.close()  # this copy would keep the parent's request alive after the parent had cancelled it
    _lock.release()


os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_after_fork_in_child)


class Proxy:
    """One proxy, which forked processes share. A process that finds it gone starts another."""

    def __init__(self, config_path: Path, state_dir: Path) -> None:
        self._argv = [str(_PROGRAM), "--config", str(config_path), "--state", str(state_dir), "--listen", "parent"]
        self._closed = False
        with _lock:
            self._child = _Child(self._argv)

    def connect(self) -> socket.socket:
        """Return a new connection. Closing it cancels its request."""
        with _lock:
            if self._closed:
                raise Error("canceled", "the client is closed")
            try:
                plain, theirs = socket.socketpair()
            except OSError as e:
                raise Error("unavailable", f"this process cannot open a connection to the Go client: {e}") from e
            ours = _Connection(fileno=plain.detach())
            _connections.add(ours)
            with theirs:
                try:
                    self._hand_over(theirs)
                except BaseException:
                    ours.close()
                    raise
            return ours

    def connect_at_once(self) -> socket.socket | None:
        """Return a new connection, or None if that would mean waiting for another thread or for the proxy."""
        if not _lock.acquire(blocking=False):
            return None
        try:
            return self.connect() if self._child.is_ready() else None
        finally:
            _lock.release()

    def _hand_over(self, connection: socket.socket) -> None:
        try:
            try:
                self._child.send(connection)
            except ConnectionError:
                self._child.stop()
                self._child = _Child(self._argv)
                self._child.send(connection)
        except OSError as e:
            raise Error("unavailable", f"the Go client takes no requests: {e}") from e

    def close(self) -> None:
        with _lock:
            self._closed = True
        self._child.stop()


class _Child:
    """One run of the proxy."""

    def __init__(self, argv: list[str]) -> None:
        self._starter = os.getpid()
        self._control, theirs = socket.socketpair()
        self._control.settimeout(_PATIENCE)
        with theirs:
            # In a session of its own it is spared the terminal's Ctrl-C, so the app decides when its answers end.
            self._process = subprocess.Popen(
                argv, stdin=theirs.fileno(), stdout=subprocess.PIPE, start_new_session=True
            )
        try:
            self._await_ready()
        except BaseException:
            self._process.kill()
            self.stop()
            raise

    def _await_ready(self) -> None:
        assert self._process.stdout is not None
        with self._process.stdout as output:
            line = output.readline().decode(errors="replace").strip()
        if line.startswith("ready"):
            return
        code, colon, message = line.partition(": ")
        if colon and " " not in code:
            raise Error(code, message)
        raise Error("unavailable", f"the Go client did not start: {line or 'it ended without a word'}")

    def is_ready(self) -> bool:
        """Return whether the proxy is running, and has room for another connection."""
        if self._control.fileno() < 0:
            return False
        poll = select.poll()
        poll.register(self._control, select.POLLOUT)
        return [events for _, events in poll.poll(0)] == [select.POLLOUT]

    def send(self, connection: socket.socket) -> None:
        if self._control.fileno() < 0:
            raise BrokenPipeError
        # socket.send_fds passes no flags on, and without this one a dead proxy would kill an app that heeds SIGPIPE.
        rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, array.array("i", [connection.fileno()]))
        self._control.sendmsg([b"c"], [rights], socket.MSG_NOSIGNAL)

    def stop(self) -> None:
        """End the proxy if this process started it, and otherwise only let go of it."""
        if self._starter != os.getpid():
            self._control.close()
            self._process.poll()  # which learns that it is no child of this process, so that Popen does not warn
            return
        with self._control, contextlib.suppress(OSError):
            self._control.shutdown(socket.SHUT_RDWR)
        try:
            self._process.wait(_PATIENCE)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()
