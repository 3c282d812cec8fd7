"""`analyze` names the file, the line and the cause of each row that it can't read."""

import re
from pathlib import Path

import pytest
import sinter

from harness import seamgrid
from seamgrid._merge import read_points

HEADER = sinter.CSV_HEADER.encode()
SOUND = b'900,7,0,1.5,pymatching,abc,"{""d"":3}","{""k"":2}"'


def file_of(folder: Path, *lines: bytes, newline: bytes = b"\n") -> Path:
    (folder / "a.csv").write_bytes(newline.join(lines) + newline)
    return folder / "a.csv"


@pytest.mark.parametrize(
    ("damaged", "cause"),
    [
        (b"900,7,0,1.5,pymatching,ab", "6 fields for 8 columns, as if it was cut short"),
        (SOUND[:-3], "a quotation mark is never closed"),
        (b"900,7,0,1.5,pyma" + SOUND, "two rows ran together"),
        (SOUND.replace(b"900", b"9.0E+02"), "its shots, '9.0E+02', are no whole number"),
        (SOUND.replace(b"900", b"9" * 30), "its shots, '999"),
        (SOUND.replace(b",7,", b",-7,"), "its errors, '-7', are no whole number"),
        (SOUND.replace(b",0,", b",,"), "its discards, '', are no whole number"),
        (SOUND.replace(b",7,", b",901,"), "its 901 errors and 0 discards are more than its 900 shots"),
        (SOUND.replace(b",0,", b",894,"), "its 7 errors and 894 discards are more than its 900 shots"),
        (SOUND.replace(b"1.5", b"nan"), "its seconds, 'nan', are no number"),
        (SOUND.replace(b"1.5", b"-1"), "its seconds, '-1', are no number"),
        (SOUND.replace(b"abc", b""), "its strong_id is empty"),
        (SOUND.replace(b":3", b":"), "its json_metadata is no JSON"),
        (SOUND.replace(b":2", b":"), "its custom_counts are no JSON object"),
        (SOUND.replace(b":2", b":0.5"), "its custom count 'k' is no whole number"),
        (SOUND.replace(b"k", b"run:1.1:0-900"), "its label 'run:1.1:0-900' counts only 2 shots"),
        (SOUND.replace(b'k"":2', b'run:1.1:0-901"":901'), "its labels count more than its 900 shots"),
        (SOUND.replace(b"pyma", b"\xff"), "its text is not UTF-8"),
        (b"\0" * 50 + SOUND, "it has a zero byte"),
        (SOUND.replace(b"abc", b"a" * 200_000), "which sinter can't read"),
        (SOUND.replace(b":3", b":8"), "differ in their decoder or metadata"),
        (SOUND.replace(b"pyma", b"pymb"), "differ in their decoder or metadata"),
    ],
    ids=lambda each: each if isinstance(each, str) else "",
)
def test_a_damaged_row_is_named(tmp_path: Path, damaged: bytes, cause: str) -> None:
    file = file_of(tmp_path, HEADER, SOUND, b"", damaged, SOUND)
    with pytest.raises(ValueError, match=rf"line 4\b.*{re.escape(cause)}") as refusal:
        read_points([file])
    assert str(file) in str(refusal.value)


def test_a_row_that_is_cut_anywhere_and_appended_to_is_named(tmp_path: Path) -> None:
    padded = b" " * 7 + SOUND  # As sinter writes it.
    for size in range(len(padded) - len(SOUND) + 1, len(padded)):
        with pytest.raises(ValueError, match=r"line 3\b"):
            read_points([file_of(tmp_path, HEADER, padded, padded[:size] + padded)])


def test_the_command_names_the_first_few_and_counts_the_rest(tmp_path: Path) -> None:
    file_of(tmp_path, HEADER, SOUND, *[b"1,2,0,0,x,y,{},"] * 5)
    refused = seamgrid("analyze", "a.csv", cwd=tmp_path, check=False)
    assert refused.returncode == 1
    assert re.search(r"a\.csv has a row .* line 3: its 2 .* line 4: .* line 5: .* and 2 more", refused.stderr)


@pytest.mark.parametrize("header", [b"", HEADER.replace(b",", b";"), sinter.CSV_HEADER.encode("utf-16")])
def test_a_file_without_sinters_header_is_told_what_it_lacks(tmp_path: Path, header: bytes) -> None:
    with pytest.raises(ValueError, match=r"a\.csv has no results .* first line.* lacks shots, errors"):
        read_points([file_of(tmp_path, header, SOUND)])


@pytest.mark.parametrize("newline", [b"\n", b"\r\n", b"\r"])
def test_files_that_were_joined_with_their_headers_are_read(tmp_path: Path, newline: bytes) -> None:
    swapped = b"errors,shots,discards,seconds,decoder,strong_id,json_metadata"
    file = file_of(
        tmp_path, HEADER, SOUND, swapped, b'1,\t100,0,1,pymatching,abc,"{""d"":3}"', newline=newline
    )
    assert [(point.shots, point.errors) for point in read_points([file])] == [(1000, 8)]
