"""Try each thing that vLLM needs of a machine with an NVIDIA GPU. Run alone, it prints the results."""

import ctypes
import shutil
import socket
import subprocess
import time
from collections.abc import Callable
from multiprocessing import Queue, shared_memory
from pathlib import Path

import torch
import torch.distributed


def driver() -> object:
    """Start CUDA's driver."""
    if code := ctypes.CDLL("libcuda.so.1").cuInit(0):
        raise OSError(f"cuInit gives {code}")
    return torch.cuda.get_device_name()


def nvml() -> object:
    """Ask NVIDIA's management library, as vLLM does to find its platform."""
    import pynvml

    pynvml.nvmlInit()
    return pynvml.nvmlDeviceGetName(pynvml.nvmlDeviceGetHandleByIndex(0))


def matmul() -> object:
    """Multiply with cuBLAS."""
    a = torch.ones(4096, 4096, device="cuda", dtype=torch.bfloat16)
    return float((a @ a)[0, 0])


def graph() -> object:
    """Record and replay a CUDA graph."""
    a, recorded = torch.ones(8, device="cuda"), torch.cuda.CUDAGraph()
    with torch.cuda.graph(recorded):
        a += 1
    recorded.replay()
    return float(a[0])


def compiled() -> object:
    """Compile a kernel with Triton, which runs a C compiler and a linker."""
    return float(torch.compile(lambda x: (x * 2).sin().sum())(torch.ones(64, device="cuda")))


def group(backend: str, device: str, port: int) -> object:
    """Sum a tensor in a group of one process."""
    torch.distributed.init_process_group(backend, init_method=f"tcp://127.0.0.1:{port}", rank=0, world_size=1)
    try:
        ones = torch.ones(4, device=device)
        torch.distributed.all_reduce(ones)
        return float(ones.sum())
    finally:
        torch.distributed.destroy_process_group()


def add_up(given: "Queue[torch.Tensor]", sums: "Queue[float]") -> None:
    """Sum a tensor that another process holds."""
    sums.put(float(given.get().sum()))


def ipc() -> object:
    """Share the GPU's memory with a second process."""
    context = torch.multiprocessing.get_context("spawn")
    given, sums, tensor = context.Queue(), context.Queue(), torch.ones(16, device="cuda")
    process = context.Process(target=add_up, args=(given, sums))
    process.start()
    given.put(tensor)
    try:
        return sums.get(timeout=20)
    finally:
        process.kill()


def shm() -> object:
    """Use 256 MiB of shared memory."""
    shared_memory.SharedMemory(create=True, size=256 << 20).unlink()
    return f"{shutil.disk_usage('/dev/shm').free >> 30} GiB free"


def nvcc() -> object:
    """Compile and run a CUDA program, as FlashInfer does."""
    source = Path.home() / "kernel.cu"
    source.write_text("__global__ void k(){}\nint main(){k<<<1,1>>>();return cudaDeviceSynchronize();}")
    subprocess.run(["nvcc", "-arch=native", source, "-o", source.with_suffix("")], check=True, capture_output=True)
    return subprocess.run([source.with_suffix("")], check=True).returncode


PROBES: dict[str, Callable[[], object]] = {
    "driver": driver,
    "nvml": nvml,
    "matmul": matmul,
    "graph": graph,
    "pinned": lambda: torch.empty(1 << 30, dtype=torch.uint8, pin_memory=True).is_pinned(),
    "shm": shm,
    "hostname": lambda: socket.gethostbyname(socket.gethostname()),
    "compile": compiled,
    "nccl": lambda: group("nccl", "cuda", 29511),
    "gloo": lambda: group("gloo", "cpu", 29512),
    "ipc": ipc,
    "nvcc": nvcc,
}


def results() -> str:
    """Return a line for each probe."""
    lines = []
    for name, probe in PROBES.items():
        began = time.monotonic()
        try:
            said = f"ok {probe()}"
        except Exception as error:  # any failure is this probe's result
            said = "FAILS " + " ".join(repr(error).split())[:200]
        lines.append(f"  {name}: {said} ({time.monotonic() - began:.1f} s)\n")
    return "".join(lines)


if __name__ == "__main__":
    print(results(), end="")
