"""Wrote the files in this folder. It needs Pillow, pillow-heif, pikepdf, espeak-ng and ffmpeg."""

import os
import subprocess

import pikepdf
import pillow_heif
from PIL import Image

AUTHOR = "Quillfeather"  # which no byte that leaves the device may hold


def pdf(name, pages, **options):
    """Each page has a colour on its upper half, and words below that."""
    document = pikepdf.new()
    document.docinfo["/Author"] = AUTHOR
    font = pikepdf.Dictionary(Type=pikepdf.Name.Font, Subtype=pikepdf.Name.Type1, BaseFont=pikepdf.Name.Helvetica)
    for colour, width, height in pages:
        page = document.add_blank_page(page_size=(width, height))
        page.Resources = pikepdf.Dictionary(Font=pikepdf.Dictionary(F=font))
        drawing = f"{colour} rg 0 {height / 2} {width} {height / 2} re f 0 g BT /F 40 Tf 20 40 Td (INR 2.4) Tj ET"
        page.Contents = document.make_stream(drawing.encode())
    document.save(name, **options)


report = [("1 0 0", 600, 800), ("0 0 1", 800, 400)]
pdf("report.pdf", report)
pdf("encrypted.pdf", report, encryption=pikepdf.Encryption(user="secret", owner="secret"))
pdf("long.pdf", [("1 0 0", 600, 800)] * 65)

# An iPhone stores a portrait on its side, and says how to turn it. Upright, this one's upper half is red.
photo = Image.new("RGB", (256, 128), "white")
photo.paste("red", (0, 0, 128, 128))
exif = Image.Exif()
exif[0x0112], exif[0x013B] = 6, AUTHOR
pillow_heif.register_heif_opener()
photo.save("photo.heic", exif=exif.tobytes())

subprocess.run(
    ["espeak-ng", "-v", "en-us", "-s", "140", "-w", "speech.wav", "Can I take insulin with my other medicine?"],
    check=True,
)
subprocess.run(
    ["ffmpeg", "-y", "-i", "speech.wav", "-ar", "44100", "-b:a", "40k", "-metadata", f"artist={AUTHOR}", "note.m4a"],
    check=True,
)
os.remove("speech.wav")
