"""Builds each directory of C sources under `_native` as one extension module."""

from pathlib import Path

from setuptools import Extension, setup

NATIVE_DIRECTORY = Path("src/tenbridge/_native")

setup(
    ext_modules=[
        Extension(
            f"tenbridge._native.{directory.name.removesuffix('_source')}",
            sources=sorted(map(str, directory.glob("*.c"))),
            depends=sorted(map(str, [*directory.glob("*.h"), *NATIVE_DIRECTORY.glob("*.h")])),
            include_dirs=[str(NATIVE_DIRECTORY)],
            extra_compile_args=["-O3", "-fvisibility=hidden", "-Wall", "-Wextra"],
        )
        for directory in sorted(NATIVE_DIRECTORY.glob("*_source"))
    ]
)
