"""python_test.go runs this against a fleet of two pools, whose seats have simulated TDX chips."""

import os
import tempfile
import unittest

import openai

import blindlot


class Pools(unittest.TestCase):
    def setUp(self):
        state = self.enterContext(tempfile.TemporaryDirectory())
        self.client = self.enterContext(blindlot.Client(os.environ["DEVICE"], state))
        self.sdk = openai.OpenAI(api_key="unused", http_client=self.client.http_client(), max_retries=0)

    def test_details_name_the_pool_and_the_chip(self):
        details = self.client.details(self.sdk.responses.create(model="small", input="q")._request_id)
        self.assertEqual((details.pool, details.hardware), ("second", "tdx"))

    def test_an_unknown_model_has_the_code_of_every_client(self):
        with self.assertRaises(openai.NotFoundError) as raised:
            self.sdk.responses.create(model="gpt", input="q")
        self.assertEqual(blindlot.code_of(raised.exception), "unknown-model")
