"""What only Python can get wrong: forks, threads and event loops. python_test.go runs this against an echo cluster."""

import asyncio
import multiprocessing
import os
import resource
import signal
import socket
import tempfile
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import httpx
import openai

import blindlot

FORK = multiprocessing.get_context("fork")
client = sdk = None


def request(text, **more):
    return {"model": "any", "messages": [{"role": "user", "content": text}], **more}


def ask(text):
    return sdk.chat.completions.create(**request(text)).choices[0].message.content


def ask_alone(state, text):
    with blindlot.Client(os.environ["DEVICE"], state) as own:
        return own.http_client().post("chat/completions", json=request(text)).json()["choices"][0]["message"]["content"]


def close():
    client.close()


class Package(unittest.TestCase):
    def setUp(self):
        global client, sdk
        self.state = self.enterContext(tempfile.TemporaryDirectory())
        client = self.enterContext(blindlot.Client(os.environ["DEVICE"], self.state))
        sdk = openai.OpenAI(
            api_key="unused", http_client=client.http_client(), max_retries=0, _strict_response_validation=True
        )
        self.questions = [f"q{i}" for i in range(24)]
        self.answers = [f"Echo: {q} " for q in self.questions]

    def assert_node_is_freed(self):
        deadline = time.monotonic() + 20
        while ask("working") != "0 ":
            self.assertLess(time.monotonic(), deadline, "the node is still writing")
            time.sleep(0.1)

    def limit_descriptors(self, soft):
        before = resource.getrlimit(resource.RLIMIT_NOFILE)
        self.addCleanup(resource.setrlimit, resource.RLIMIT_NOFILE, before)
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft, before[1]))

    def test_a_batch_beyond_the_limit_of_descriptors_waits(self):
        async def batch():
            ai = openai.AsyncOpenAI(api_key="unused", http_client=client.async_http_client(), max_retries=0)
            await ai.chat.completions.create(**request("which imports what the SDK needs"))
            self.limit_descriptors(28)
            return await asyncio.gather(*(ai.chat.completions.create(**request(q)) for q in self.questions))

        self.assertEqual([reply.choices[0].message.content for reply in asyncio.run(batch())], self.answers)

    def test_a_full_process_times_out_or_gives_a_code(self):
        ask("which imports what the SDK needs")
        self.limit_descriptors(24)
        streams = [sdk.chat.completions.create(**request(q, stream=True)) for q in self.questions[:12]]
        client.prepare()
        self.assertRaises(openai.APITimeoutError, sdk.chat.completions.create, **request("one more", timeout=0.2))
        for stream in streams:
            stream.close()
        self.limit_descriptors(2)
        with self.assertRaises(Exception) as raised:
            ask("with no descriptor left")
        self.assertEqual(blindlot.code_of(raised.exception), "unavailable")

    def test_a_dead_child_raises_no_sigpipe(self):
        raised = []
        self.addCleanup(signal.signal, signal.SIGPIPE, signal.signal(signal.SIGPIPE, lambda *_: raised.append(1)))
        client._proxy._child._process.kill()
        client._proxy._child._process.wait()
        self.assertEqual((ask("again"), raised), ("Echo: again ", []))

    def test_a_chats_name_may_hold_half_a_character(self):
        self.assertNotEqual(blindlot.chat_headers("\ud83d"), blindlot.chat_headers("\ud83e"))

    def test_a_name_that_is_no_text_is_refused(self):
        for headers in (blindlot.chat_headers, blindlot.answer_headers):
            for name in (7, None, b"a"):
                self.assertRaisesRegex(TypeError, "a name must be a str", headers, name)

    def test_forked_workers_share_a_client_that_threads_are_using(self):
        with ThreadPoolExecutor(4) as threads:
            in_parent = threads.map(ask, self.questions)
            with FORK.Pool(4, maxtasksperchild=2) as pool:
                self.assertEqual(pool.map_async(ask, self.questions, 1).get(60), self.answers)
            self.assertEqual(list(in_parent), self.answers)

    def test_spawned_workers_share_a_state_folder_and_return_errors(self):
        with multiprocessing.get_context("spawn").Pool(2) as pool:
            self.assertEqual(pool.starmap(ask_alone, [(self.state, q) for q in self.questions[:4]]), self.answers[:4])
            with self.assertRaises(blindlot.Error) as raised:
                pool.apply_async(blindlot.Client, ("missing.json", self.state)).get(60)
        self.assertEqual(raised.exception.code, "invalid-config")

    def test_a_worker_outlives_its_parents_client(self):
        with FORK.Pool(1) as pool:
            client.close()
            self.assertEqual(pool.apply(ask, ("on",)), "Echo: on ")
            pool.apply(close)  # or the worker's own proxy may still be saving when its folder is removed
        with self.assertRaises(openai.APIConnectionError) as raised:
            ask("closed")
        self.assertEqual(blindlot.code_of(raised.exception), "canceled")

    def test_a_worker_that_closes_leaves_the_parents_client_alone(self):
        answer = sdk.chat.completions.create(**request("first"))
        worker = FORK.Process(target=client.close)
        worker.start()
        worker.join()
        self.assertEqual(client.details(answer._request_id).live_seats, 1)

    def test_a_fork_does_not_keep_a_cancelled_answer_alive(self):
        stream = sdk.chat.completions.create(**request("endless", stream=True))
        with FORK.Pool(1):
            stream.close()
            self.assert_node_is_freed()

    def test_another_thread_cancels_a_stream(self):
        stream = sdk.chat.completions.create(**request("endless", stream=True))
        threading.Timer(0.1, stream.response.close).start()
        with self.assertRaises(openai.APIConnectionError):
            list(stream)
        self.assert_node_is_freed()

    def test_a_timeout_frees_the_node(self):
        with self.assertRaises(openai.APITimeoutError):
            sdk.chat.completions.create(**request("endless"), timeout=0.5)
        self.assert_node_is_freed()

    def test_tasks_run_side_by_side_and_one_is_cancelled(self):
        create = openai.AsyncOpenAI(api_key="unused", http_client=client.async_http_client()).chat.completions.create

        async def main():
            endless = asyncio.create_task(create(**request("endless")))
            answers = await asyncio.gather(*(create(**request(q)) for q in self.questions[:12]))
            self.assertTrue(endless.cancel())
            return [answer.choices[0].message.content for answer in answers]

        self.assertEqual(asyncio.run(main()), self.answers[:12])
        self.assert_node_is_freed()

    def test_a_cut_answer_raises_without_the_sdk_too(self):
        with self.assertRaises(httpx.TransportError):
            client.http_client().post("chat/completions", json=request("cut it short", stream=True))

    def test_a_response_that_is_cut_at_any_byte_raises(self):
        def read(post, response):
            ours, theirs = socket.socketpair()
            with theirs, mock.patch("blindlot._proxy.Proxy.connect", return_value=ours):
                theirs.sendall(response)
                theirs.shutdown(socket.SHUT_WR)
                return post("chat/completions").content

        sync, async_ = client.http_client(), client.async_http_client()
        for post in sync.post, lambda url: asyncio.run(async_.post(url)):
            for rest in b"Content-Length: 2\r\n\r\nno", b"Transfer-Encoding: chunked\r\n\r\n2\r\nno\r\n0\r\n\r\n":
                response = b"HTTP/1.1 200 OK\r\n" + rest
                self.assertEqual(read(post, response), b"no")
                for cut in range(len(response)):
                    with self.assertRaisesRegex(blindlot.Error, "^interrupted"):
                        read(post, response[:cut])

    def test_a_request_goes_whole_whatever_its_headers_say(self):
        http = client.http_client()
        body = http.build_request("POST", "", json=request("pieces")).content
        response = http.post("chat/completions", content=iter([body[:9], body[9:]]), headers={"Expect": "100-continue"})
        self.assertEqual(response.json()["choices"][0]["message"]["content"], "Echo: pieces ")
        self.assertEqual(http.head("models").content, b"")
        for headers in {"A": "b\r\nC: d"}, {"A b": "c"}, {"": "c"}:
            with self.assertRaisesRegex(blindlot.Error, "^rejected"):
                http.get("models", headers=headers)

    def test_too_long_a_request_is_rejected_whatever_openai_calls_that(self):
        with self.assertRaises(openai.BadRequestError) as raised:
            ask("too long")
        self.assertEqual(raised.exception.code, "context_length_exceeded")
        self.assertEqual(blindlot.code_of(raised.exception), "rejected")

    def test_the_other_calls(self):
        client.prepare()
        self.assertEqual([model.id for model in sdk.models.list()], ["blindlot"])
        self.assertEqual(sdk.responses.create(model="any", input="hi").output_text, "Echo: hi ")
        with self.assertRaises(KeyError):
            client.details("req_unknown")

    def test_no_descriptor_is_left_open(self):
        before = os.listdir("/proc/self/fd")
        self.assertEqual(ask_alone(self.state, "one"), "Echo: one ")
        self.assertEqual(ask("two"), "Echo: two ")
        self.assertLessEqual(len(os.listdir("/proc/self/fd")), len(before))
