"""Wrote the recordings and photos in files/, for files_test.go. It needs PyAV, NumPy, Pillow and pillow-heif."""

import io
import tempfile
from pathlib import Path

import av
import numpy
import pillow_heif
from PIL import Image

RATE = 16_000
ID3 = b"ID3\3\0\0\0\0\0\x0fTIT2\0\0\0\5\0\0\0Note"


def keep(name, file):
    Path("files", name).write_bytes(file)


def encoded(container, codec, *tracks, rate=RATE, **options):
    with tempfile.NamedTemporaryFile() as file:
        with av.open(file.name, "w", format=container, options=options) as out:
            layout = "mono" if len(tracks[0]) == 1 else "stereo"
            streams = [out.add_stream(codec, rate=rate, layout=layout, bit_rate=24_000) for _ in tracks]
            for stream, channels in zip(streams, tracks, strict=True):
                frame = av.AudioFrame.from_ndarray(numpy.array(channels, "float32"), format="fltp", layout=layout)
                frame.sample_rate, frame.pts = RATE, 0
                out.mux([*stream.encode(frame), *stream.encode(None)])
        return file.read()


def holed(file):
    return file[: len(file) // 2] + bytes(300) + file[len(file) // 2 + 300 :]


def cut(file):
    return file[: len(file) * 6 // 10]


resampler = av.AudioResampler(format="fltp", layout="mono", rate=RATE)
with av.open("note.m4a") as note:
    voice = numpy.concatenate([one.to_ndarray()[0] for frame in note.decode() for one in resampler.resample(frame)])

notes = {
    "m4a": encoded("ipod", "aac", [voice], movflags="faststart"),
    "mp4": encoded("mp4", "aac", [voice], movflags="empty_moov", frag_duration="500000", rate=48_000),
    "aac": encoded("adts", "aac", [voice], rate=48_000),
    "ogg": encoded("ogg", "libopus", [voice]),
    "webm": encoded("webm", "libopus", [voice]),
    "flac": encoded("flac", "flac", [numpy.round(voice * 128) / 128]),
}
for suffix, file in notes.items():
    keep("note." + suffix, file)
    keep("cut." + suffix, cut(file))
    keep("hole." + suffix, holed(file))
keep("tagged.aac", ID3 + notes["aac"])
keep("tagged.flac", ID3 + notes["flac"])
keep("two-rates.aac", notes["aac"] + encoded("adts", "aac", [voice], rate=24_000))
keep("joined.mp4", notes["mp4"] * 2)
keep("opposed.m4a", encoded("ipod", "aac", [voice, -voice]))
keep("second-track.m4a", encoded("ipod", "aac", [0 * voice], [voice]))


def heic(*photos, **options):
    file, out = pillow_heif.HeifFile(), io.BytesIO()
    for photo in photos:
        file.add_from_pillow(photo)
    file.save(out, quality=30, **options)
    return out.getvalue()


grey = Image.linear_gradient("L")
tiled = heic(Image.effect_mandelbrot((256, 256), (-2, -1.5, 1, 1.5), 20).convert("RGB"), tile_size=64)
keep("tiled.heic", tiled)
keep("cut.heic", tiled[: len(tiled) * 8 // 10])
keep("hole.heic", tiled[:-300] + bytes(300))
keep("two-pages.heic", heic(grey.convert("RGB"), grey.rotate(180).convert("RGB")))
keep("ten-bit-grey.heic", heic(Image.fromarray(numpy.asarray(grey).astype("uint16") * 257)))
