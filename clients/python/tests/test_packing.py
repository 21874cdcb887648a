"""The column encoding: vectors shared with the Java tests, round trips and malformed input."""

import pickle
from base64 import b64decode, b64encode
from itertools import pairwise
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest
from numpy.typing import NDArray

from ecstream import Events, Results
from ecstream._packing.decoding import TextDictionary, unpack_integers, unpack_matrix, unpack_text
from ecstream._packing.floats import pack_matrices
from ecstream._packing.integers import pack_integers
from ecstream._packing.text import TextColumn
from ecstream._result_merger import MergeInput, take_results
from ecstream.results import ResultPart
from ecstream.v1.ecstream_pb2 import FilteredResults, ResultBatch

VECTOR_FILE = Path(__file__).resolve().parents[3] / "packing/src/test/resources/vectors.txt"
SPECIAL_BITS = np.array(
    [0, 1, 0x7FF << 52, 0x7FF8 << 48, 0x7FF << 52 | 1, (0x7FF << 52) - 1, 2**63 - 1], np.uint64
)


class Vector:
    def __init__(self, paragraph: str) -> None:
        header, *lines = paragraph.splitlines()
        self.name, self.kind, row_count, column_count = header.split()
        self.row_count, self.column_count = int(row_count), int(column_count)
        self.forms = {key: b64decode(text) for key, text in map(str.split, lines)}

    def pack_plain(self) -> bytes:
        plain, count = self.forms["plain"], self.row_count
        if self.kind == "matrix":
            return pack_matrices(np.frombuffer(plain, "<f8").reshape(1, count, -1))[0]
        if self.kind == "integer":
            return pack_integers(np.frombuffer(plain, "<i8").reshape(1, count))[0]
        offsets = np.cumsum([2 * count, *np.frombuffer(plain, "<u2", count).tolist()])
        entries = [plain[start:end] for start, end in pairwise(offsets)]
        indexes = np.array([entries.index(entry) for entry in entries])
        return TextColumn(entries, indexes).pack_rows(0, count, count)[0]

    def unpack_data(self, data: bytes) -> bytes:
        if self.kind == "matrix":
            return unpack_matrix(data, self.row_count, self.column_count).tobytes()
        if self.kind == "integer":
            return unpack_integers(data, self.row_count).tobytes()
        rows = [text.encode() for text in unpack_text(data, self.row_count)]
        assert len(rows) == self.row_count
        return np.array([len(row) for row in rows], "<u2").tobytes() + b"".join(rows)


VECTORS = [Vector(paragraph) for paragraph in VECTOR_FILE.read_text().split("\n\n")[1:]]
for_each_vector = pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector.name)


def draw_integers(generator: np.random.Generator, count: int) -> NDArray[np.int64]:
    return np.frombuffer(generator.bytes(8 * count), np.int64)


def draw_values(generator: np.random.Generator, count: int) -> NDArray[np.float64]:
    """Returns values of one randomly chosen kind."""
    bits = draw_integers(generator, count)
    integers = bits >> generator.integers(64)
    kinds: list[NDArray[np.float64]] = [
        np.full(count, generator.normal()),
        integers.astype(float),
        integers / 10.0 ** generator.integers(21),
        (integers >> 20) / 10.0 ** generator.integers(21, size=count),
        np.sin(bits % 24),
        generator.normal(size=count),
        generator.normal(size=count).astype(np.float32).astype(float),
        integers.view(np.float64),  # Subnormal values and NaN payloads.
        (bits << generator.integers(64)).view(np.float64),
        bits.view(np.float64),
        (generator.choice(SPECIAL_BITS, count).view(np.int64) | bits << 63).view(np.float64),
    ]
    return kinds[generator.integers(len(kinds))]


def draw_shape(generator: np.random.Generator) -> tuple[int, int]:
    return int(generator.integers(1, 4)), int(generator.choice([1, 2, 7, 64, 65, 333, 500]))


@for_each_vector
def test_shared_vectors(vector: Vector) -> None:
    packed = vector.pack_plain()
    assert packed == vector.forms["python"], f"the line is now: python {b64encode(packed).decode()}"
    for key, data in vector.forms.items():
        if key.startswith("invalid"):
            with pytest.raises(ValueError, match=r"expected at most|bytes"):
                vector.unpack_data(data)
        elif key != "plain":
            assert vector.unpack_data(data) == vector.forms["plain"], key


@for_each_vector
def test_a_decoder_returns_all_rows_or_raises_value_error(vector: Vector) -> None:
    generator = np.random.default_rng(0)
    rejected_count = 0
    for key in ["java", "python"] * 250:
        data = bytearray(vector.forms[key])
        for _ in range(generator.integers(1, 4)):
            # Headers are at the start, so low offsets are drawn more often.
            offset = int(len(data) * generator.random() ** 4)
            removed_count = generator.choice([0, 1, 1, 1, 9999])
            data[offset : offset + removed_count] = generator.bytes(
                11 if generator.random() < 0.2 else 1
            )
        try:
            plain = vector.unpack_data(bytes(data))
        except ValueError:
            rejected_count += 1
        else:
            assert vector.kind == "text" or len(plain) == len(vector.forms["plain"])
    assert rejected_count > 0


def test_every_float_bit_pattern_returns_unchanged() -> None:
    for seed in range(600):
        generator = np.random.default_rng(seed)
        matrix_count, row_count = draw_shape(generator)
        count = matrix_count * row_count
        columns = [
            np.where(
                generator.random(count) < generator.choice([0, 0.01, 0.3]),
                draw_values(generator, count),
                draw_values(generator, count),
            )
            for _ in range(generator.integers(1, 6))
        ]
        rows = np.stack(columns, axis=1) if seed % 2 else np.stack(columns).T
        matrices = rows.reshape(matrix_count, row_count, -1)
        matrices.flags.writeable = False
        for matrix, packed in zip(matrices, pack_matrices(matrices), strict=True):
            assert len(packed) <= matrix.nbytes, seed
            assert unpack_matrix(packed, *matrix.shape).tobytes() == matrix.tobytes(), seed


def test_integers_of_every_width_return_unchanged() -> None:
    for seed in range(512):
        generator = np.random.default_rng(seed)
        column_count, row_count = draw_shape(generator)
        values = draw_integers(generator, column_count * row_count) >> seed % 64
        values = (values.cumsum() if seed & 64 else values) + draw_integers(generator, 1)
        columns = values.reshape(column_count, row_count)
        for column, packed in zip(columns, pack_integers(columns), strict=True):
            assert len(packed) <= column.nbytes, seed
            assert unpack_integers(packed, row_count).tolist() == column.tolist(), seed


def test_text_returns_unchanged() -> None:
    characters = ["", "a", "\0", "ö", "ü", "🚚", "x" * 200]
    for seed in range(200):
        generator = np.random.default_rng(seed)
        column_count, row_count = draw_shape(generator)
        names = [
            characters[seed % 7] + "".join(characters[index] for index in row)
            for row in generator.integers(7, size=(generator.integers(1, 300), seed % 4))
        ]
        indexes = generator.integers(len(names), size=column_count * row_count)
        column = TextColumn([name.encode() for name in names], indexes)
        packed = column.pack_rows(0, len(indexes), row_count)
        actual = [text for data in packed for text in unpack_text(data, row_count)]
        assert actual == [names[index] for index in indexes], seed


def test_indexed_text_keeps_its_entries_when_the_dictionary_starts_again() -> None:
    """Java's IndexedTextTest encodes these bytes."""
    first_data = bytes.fromhex("0005706f72742d02020102616262000102")
    second_data = bytes.fromhex("02054bc3b66c6e010000020102")
    dictionary = TextDictionary()

    dictionary.add_column(first_data, 3)
    second = dictionary.add_column(second_data, 2)
    restarted = dictionary.add_column(first_data, 3)

    assert second.decode_rows(2) == ["port-bb", "Köln"]
    assert restarted.decode_rows(3) == ["port-a", "port-bb", "port-a"]
    with pytest.raises(ValueError, match="the kept entry count is 2, expected 0"):
        TextDictionary().add_column(second_data, 2)


def test_results_combine_both_encodings_and_both_kinds_of_id() -> None:
    event_ids: list[int | str] = [7, "7", 0, "ö\0"] * 20
    streams = ["a", ""] * 40
    served = [0.25, np.nan] * 40
    events = Events(streams, event_ids, np.zeros((80, 1)), np.ones(80), served_predictions=served)
    integer_events = Events("b", range(80), np.zeros((80, 1)))
    batches = [
        ResultBatch(packed_events=source.pack_rows(0, 80, 80)[0], predictions=bytes(640))
        for source in (integer_events, events, events)
    ]
    events.encode_rows(0, 80, batches[2].events)
    parts = [ResultPart(batch, range(80)) for batch in batches]

    results = pickle.loads(pickle.dumps(Results(0, parts)))

    assert results.event_ids.tolist() == [*range(80), *event_ids, *event_ids]
    assert results.streams == ["b"] * 80 + streams * 2
    np.testing.assert_array_equal(results.labels, [np.nan] * 80 + [1] * 160)
    np.testing.assert_array_equal(results.served_predictions, [np.nan] * 80 + served * 2)
    assert Results(0, parts[:1]).event_ids.dtype == np.int64
    remainder = Results(0, [part.skip_results(77) for part in parts[1:]])
    assert remainder.event_ids.tolist() == event_ids[77:] * 2
    assert remainder.streams == streams[77:] * 2
    np.testing.assert_array_equal(remainder.served_predictions, served[77:] * 2)


def create_merge_input(offsets: NDArray[np.int64], end_offset: int) -> MergeInput:
    """Returns one filtered message, in which every column is a function of the offset."""
    row_count = len(offsets)
    events = Events(
        [f"depot-{offset}" for offset in offsets],
        [f"scan-{offset}" if offset % 3 else offset for offset in offsets.tolist()],
        np.zeros((row_count, 1)),
        labels=offsets + 1,
        served_predictions=offsets + 2,
    )
    message = FilteredResults(
        rows=ResultBatch(predictions=(offsets + 3.0).tobytes()),
        batches=pack_integers(offsets[np.newaxis] + 4)[0],
        model_versions=pack_integers(offsets[np.newaxis] + 5)[0],
    )
    events.encode_rows(0, row_count, message.rows.events)
    merge_input = MergeInput()
    merge_input.add_parts([ResultPart(message, offsets)], message.ByteSize())
    merge_input.mark_offset = end_offset
    return merge_input


def test_results_decode_each_message_of_interleaved_sink_pairs_once() -> None:
    offsets = np.arange(200)
    inputs = [create_merge_input(offsets[offsets // 2 % 2 == pair], 200) for pair in range(2)]
    parts, next_offset = take_results(inputs, 0, is_filtered=True)
    assert len(parts) == 100

    with patch("ecstream.results.unpack_matrix", wraps=unpack_matrix) as unpack_mock:
        results = Results(next_offset, parts)

    assert unpack_mock.call_count == 2 * len(inputs)  # The labels and the served predictions.
    assert results.streams == [f"depot-{offset}" for offset in offsets]
    assert results.event_ids.tolist() == [f"scan-{row}" if row % 3 else row for row in range(200)]
    np.testing.assert_array_equal(results.offsets, offsets)
    np.testing.assert_array_equal(results.labels, offsets + 1)
    np.testing.assert_array_equal(results.served_predictions, offsets + 2)
    np.testing.assert_array_equal(results.predictions, offsets + 3)
    np.testing.assert_array_equal(results.batches, offsets + 4)
    np.testing.assert_array_equal(results.model_versions, offsets + 5)
