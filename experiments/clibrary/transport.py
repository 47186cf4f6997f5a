"""An httpx transport over the C library, for BenchmarkPython. Arguments: the library, device.json, a folder."""

import sys
from ctypes import CDLL, c_size_t, create_string_buffer, string_at

import httpx
import timer

library = CDLL(sys.argv[1])
library.openClient.restype = library.sendRequest.restype = c_size_t
client = c_size_t(library.openClient(sys.argv[2].encode(), sys.argv[3].encode()))


def read(answer):
    buffer = create_string_buffer(1 << 16)
    while n := library.readAnswer(answer, buffer, len(buffer)):
        yield string_at(buffer, n)


def send(request):
    answer = library.sendRequest(client, str(request.url).encode(), request.content, len(request.content))
    return httpx.Response(200, content=read(c_size_t(answer)))


timer.serve(httpx.Client(transport=httpx.MockTransport(send)))
