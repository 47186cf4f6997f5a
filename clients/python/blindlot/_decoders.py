"""Turns PDF pages and HEIC into JPEG, and recordings into WAV. Only pixels and samples pass, so no metadata does.

Each library is imported on first use, since only the extra "media" installs them.
"""

from __future__ import annotations

import io
import wave
from typing import TYPE_CHECKING

from ._errors import Error

if TYPE_CHECKING:
    from PIL.Image import Image

MAX_PAGES = 64  # as many photos as a question may hold
PAGE_PIXELS = 2000  # on its longer side, which is 170 dpi for A4
MAX_PHOTO_PIXELS = 64 << 20
JPEG_QUALITY = 90
SAMPLE_RATE = 16_000  # at which models of speech listen
MAX_MINUTES = 12  # as much as fits in a question

# FFmpeg also reads playlists, which would make it open other files and URLs.
_CONTAINERS = "matroska,webm,mov,ogg,aac,flac,caf,amr,aiff"


def _jpeg(image: Image) -> bytes:
    from PIL import Image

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
    with document:
        if len(document) > MAX_PAGES:
            raise Error("too-large", f"a PDF may have {MAX_PAGES} pages, and this one has {len(document)}")
        document.init_forms()  # so that what was filled in is drawn
        return [_jpeg(page.render(scale=PAGE_PIXELS / max(page.get_size())).to_pil()) for page in document]


def heic_photo(file: bytes) -> list[bytes]:
    import pi_heif  # type: ignore[import-not-found]

    photo = pi_heif.open_heif(io.BytesIO(file))
    if photo.size[0] * photo.size[1] > MAX_PHOTO_PIXELS:
        raise Error("too-large", f"a HEIC photo may have {MAX_PHOTO_PIXELS >> 20} megapixels")
    return [_jpeg(photo.to_pillow())]


def recording(file: bytes) -> list[bytes]:
    import av

    samples = bytearray()
    resampler = av.AudioResampler(format="s16", layout="mono", rate=SAMPLE_RATE)

    def add(frame: av.AudioFrame | None) -> None:
        for mono in resampler.resample(frame):
            samples.extend(bytes(mono.planes[0])[: 2 * mono.samples])
        if len(samples) > 2 * SAMPLE_RATE * 60 * MAX_MINUTES:
            raise Error("too-large", f"a recording may last {MAX_MINUTES} minutes")

    with av.open(io.BytesIO(file), "r", container_options={"format_whitelist": _CONTAINERS}) as container:
        for frame in container.decode(audio=0):
            add(frame)
    add(None)

    out = io.BytesIO()
    with wave.open(out, "wb") as wav:
        wav.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        wav.writeframes(samples)
    return [out.getvalue()]
