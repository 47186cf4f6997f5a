"""Turns PDF pages and HEIC into JPEG, and recordings into WAV. Only pixels and samples pass, so no metadata does.

The libraries skip what they cannot read, so the Go program in clients/convert checks each file, as it does for npm.
Each library is imported on first use, since only the extra "media" installs them.
"""

from __future__ import annotations

import io
import subprocess
from pathlib import Path
from typing import TYPE_CHECKING

from ._errors import Error

if TYPE_CHECKING:
    from PIL.Image import Image

MAX_PHOTOS = 64  # as many as a question may hold
PAGE_PIXELS = 2000  # on its longer side, which is 170 dpi for A4
MAX_PHOTO_PIXELS = 64 << 20
JPEG_QUALITY = 90
SAMPLE_RATE = 16_000  # at which models of speech listen
MAX_CHANNELS = 8
MAX_MINUTES = 12  # as much as fits in a question

# FFmpeg also reads playlists, which would make it open other files and URLs.
_CONTAINERS = "matroska,webm,mov,ogg,aac,flac,caf,amr,aiff"
_PROGRAM = Path(__file__).with_name("blindlot-convert")


def _step(name: str, *inputs: bytes) -> bytes:
    """Run one of the steps in clients/convert/convert.go."""
    command = [str(_PROGRAM), name, *(str(len(one)) for one in inputs)]
    done = subprocess.run(command, input=b"".join(inputs), capture_output=True, check=True)
    code, _, result = done.stdout.partition(b"\n")
    if code != b"ok":
        raise Error("too-large" if code == b"too-large" else "rejected", result.decode())
    return result


def _jpeg(image: Image) -> bytes:
    from PIL import Image

    if image.mode == "I;16":  # Pasting would clip its greys to white.
        image = image.point(lambda grey: grey / 256).convert("L")
    # A new image has none of the old one's metadata. What was transparent becomes white.
    flat = Image.new("RGB", image.size, "white")
    flat.paste(image, mask=image if image.has_transparency_data else None)
    out = io.BytesIO()
    flat.save(out, "JPEG", quality=JPEG_QUALITY)
    return out.getvalue()


def pdf_pages(file: bytes) -> list[bytes]:
    import pypdfium2 as pdfium  # type: ignore[import-not-found]

    try:
        document = pdfium.PdfDocument(file)
    except pdfium.PdfiumError as e:
        if e.err_code in (pdfium.raw.FPDF_ERR_PASSWORD, pdfium.raw.FPDF_ERR_SECURITY):
            raise Error("rejected", "the PDF is encrypted: save a copy without its password") from e
        raise
    copy = io.BytesIO()
    with document:
        document.save(copy, flags=pdfium.raw.FPDF_REMOVE_SECURITY)
    with pdfium.PdfDocument(_step("pdf", file, copy.getvalue())) as prepared:
        return [_jpeg(page.render(scale=PAGE_PIXELS / max(page.get_size())).to_pil()) for page in prepared]


def heic_photo(file: bytes) -> list[bytes]:
    import pi_heif  # type: ignore[import-not-found]

    _step("heic", file)
    photos = list(pi_heif.open_heif(io.BytesIO(file)))
    if len(photos) > MAX_PHOTOS or sum(photo.size[0] * photo.size[1] for photo in photos) > MAX_PHOTO_PIXELS:
        raise Error("too-large", f"a HEIC may have {MAX_PHOTO_PIXELS >> 20} megapixels, in {MAX_PHOTOS} photos")
    return [_jpeg(photo.to_pillow()) for photo in photos]


def recording(file: bytes) -> list[bytes]:
    import av

    _step("sound", file)
    samples, channels = bytearray(), 1
    resampler = av.AudioResampler(format="s16", rate=SAMPLE_RATE)

    def add(frame: av.AudioFrame | None) -> None:
        nonlocal channels
        for resampled in resampler.resample(frame):
            channels = resampled.layout.nb_channels
            samples.extend(bytes(resampled.planes[0])[: 2 * channels * resampled.samples])
        if len(samples) > 2 * channels * SAMPLE_RATE * 60 * MAX_MINUTES:
            raise Error("too-large", f"a recording may last {MAX_MINUTES} minutes")

    with av.open(io.BytesIO(file), "r", container_options={"format_whitelist": _CONTAINERS}) as container:
        container.streams.audio[0].codec_context.options = {"err_detect": "crccheck+explode"}
        for frame in container.decode(audio=0):
            if frame.layout.nb_channels > MAX_CHANNELS:
                raise Error("too-large", f"a recording may have {MAX_CHANNELS} channels")
            add(frame)
    add(None)
    return [_step("wav", file, b"%d" % channels, bytes(samples))]
