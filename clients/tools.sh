# shellcheck shell=bash

# Makes a Python environment in the folder that is named first, with the packages that follow.
make_python() {
  rm -rf "$1"
  if command -v micromamba >/dev/null; then
    micromamba create -y -q -p "$1" -c conda-forge python=3.11 pip "${@:2}"
  else
    python3 -m venv "$1"
    "$1/bin/pip" install -q "${@:2}"
  fi
}
