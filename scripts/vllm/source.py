"""source.py FILE SHA256: writes one of vLLM's published files to standard output, from the index that pip uses.

pip itself would build a source archive in order to download it.
"""

import hashlib
import os
import re
import sys
from urllib.parse import urljoin
from urllib.request import urlopen

from pip._internal.models.index import PyPI


def main(name: str, digest: str) -> None:
    page = os.environ.get("PIP_INDEX_URL", PyPI.simple_url).rstrip("/") + "/vllm/"
    with urlopen(page, timeout=180) as listing:
        link = re.search(f'href="([^"#]*{re.escape(name)})', listing.read().decode())
    if link is None:
        sys.exit(f"{page} does not list {name}")
    with urlopen(urljoin(page, link[1]), timeout=180) as download:
        content = download.read()
    if hashlib.sha256(content).hexdigest() != digest:
        sys.exit(f"{name} does not have the digest {digest}")
    sys.stdout.buffer.write(content)


if __name__ == "__main__":
    main(*sys.argv[1:])
