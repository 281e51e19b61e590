"""Vector registers for Numba, which has no type for them. Arrays are addressed by flat index, with no bounds checks."""

import math
from collections.abc import Callable
from functools import partial
from typing import Any

import numba
from llvmlite import binding, ir
from numba.core import cgutils, types
from numba.extending import intrinsic, models, register_model

from draftcell.jit import compiled

_WIDE = bool(binding.get_host_cpu_features().get("avx512f")) and not numba.config.CPU_NAME
LANES = 16 if _WIDE else 8  # these two fit the work to the registers, and change no result
PANEL = 64 if _WIDE else 16

_FLOAT, _INT = ir.FloatType(), ir.IntType(32)
_LOWEST_EXPONENT, _HIGHEST_EXPONENT = -80.0, 80.0


def kernel(function: Callable[..., Any], parallel: bool = True) -> Any:
    return compiled(function, parallel=parallel)


serial_kernel = partial(kernel, parallel=False)


class _Vector(types.Type):
    def __init__(self, lanes: int) -> None:
        self.lanes = lanes
        super().__init__(f"Vector{lanes}")


@register_model(_Vector)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector: _Vector) -> None:
        super().__init__(manager, vector, ir.VectorType(_FLOAT, vector.lanes))


def _operation(result: Callable[..., Any]) -> Callable[[Callable[..., Any]], Any]:
    """Makes a function that emits instructions callable from kernels. `result` maps argument types to its type.

    The function is given a builder, the LLVM type of its result, and its arguments. Arrays arrive as pointers.
    """

    def define(emit: Callable[..., Any]) -> Any:
        def typed(_: Any, *kinds: Any) -> Any:
            def generate(context: Any, builder: Any, signature: Any, packed: Any) -> Any:
                values = [
                    context.make_array(kind)(context, builder, value).data if isinstance(kind, types.Array) else value
                    for kind, value in zip(kinds, cgutils.unpack_tuple(builder, packed[0]), strict=True)
                ]
                value = emit(builder, context.get_value_type(signature.return_type), *values)
                return context.get_dummy_value() if value is None else value

            return result(*kinds)(types.StarArgTuple.from_types(kinds)), generate

        return intrinsic(prefer_literal=True)(typed)

    return define


def _like(value: Any, element: Any) -> Any:
    return ir.VectorType(element, value.type.count) if isinstance(value.type, ir.VectorType) else element


def _constant(kind: Any, number: float) -> Any:
    return kind([kind.element(number)] * kind.count) if isinstance(kind, ir.VectorType) else kind(number)


def _fma(builder: Any, *values: Any) -> Any:
    kind = values[0].type
    name = f"llvm.fma.v{kind.count}f32" if isinstance(kind, ir.VectorType) else "llvm.fma.f32"
    return builder.call(cgutils.get_or_insert_function(builder.module, ir.FunctionType(kind, [kind] * 3), name), values)


def _splat(builder: Any, kind: Any, scalar: Any) -> Any:
    first = builder.insert_element(kind(None), scalar, _INT(0))
    return builder.shuffle_vector(first, first, ir.VectorType(_INT, kind.count)(None))


def _pointer(builder: Any, kind: Any, array: Any, at: Any) -> Any:
    return builder.bitcast(builder.gep(array, [at]), kind.as_pointer())


def _first(value: Any, *_: Any) -> Any:
    return value


def _nothing(*_: Any) -> Any:
    return types.none


@_operation(lambda number, lanes: _Vector(lanes.literal_value))
def splat(builder: Any, kind: Any, number: Any, _: Any) -> Any:
    return _splat(builder, kind, number)


@_operation(lambda array, at, lanes: _Vector(lanes.literal_value))
def load(builder: Any, kind: Any, array: Any, at: Any, _: Any) -> Any:
    """From an array of integers, each word gives two floats: its low half, and in the later lanes its high half."""
    element = array.type.pointee
    if element == _FLOAT:
        return builder.load(_pointer(builder, kind, array, at), align=4)
    pairs = ir.VectorType(_INT, kind.count // 2)
    words = builder.load(_pointer(builder, pairs, array, at), align=4)
    low, high = builder.shl(words, _constant(pairs, 16)), builder.and_(words, _constant(pairs, -(2**16)))
    order = ir.VectorType(_INT, kind.count)(list(range(kind.count)))
    return builder.bitcast(builder.shuffle_vector(low, high, order), kind)


@_operation(_nothing)
def store(builder: Any, _: Any, array: Any, at: Any, vector: Any) -> None:
    builder.store(vector, _pointer(builder, vector.type, array, at), align=4)


@_operation(_nothing)
def prefetch(builder: Any, _: Any, array: Any, at: Any) -> None:
    """The index may lie outside the array."""
    pointer = _pointer(builder, ir.IntType(8), array, at)
    signature = ir.FunctionType(ir.VoidType(), [pointer.type, _INT, _INT, _INT])
    function = cgutils.get_or_insert_function(builder.module, signature, "llvm.prefetch.p0")
    builder.call(function, [pointer, _INT(0), _INT(2), _INT(1)])


@_operation(_first)
def add(builder: Any, _: Any, first: Any, second: Any) -> Any:
    return builder.fadd(first, second)


@_operation(_first)
def subtract(builder: Any, _: Any, first: Any, second: Any) -> Any:
    return builder.fsub(first, second)


@_operation(_first)
def maximum(builder: Any, _: Any, first: Any, second: Any) -> Any:
    return builder.select(builder.fcmp_ordered(">", first, second), first, second)


@_operation(_first)
def masked(builder: Any, kind: Any, vector: Any, bits: Any) -> Any:
    """Minus infinity in each lane whose bit is clear."""
    lanes = builder.bitcast(builder.trunc(bits, ir.IntType(kind.count)), _like(vector, ir.IntType(1)))
    return builder.select(lanes, vector, _constant(kind, -math.inf))


@_operation(_first)
def exp(builder: Any, kind: Any, power: Any) -> Any:
    """For a vector or a float32. Libraries round vectors and their leftover scalars differently; this does not."""
    number, whole = partial(_constant, kind), _like(power, _INT)
    small = builder.fcmp_ordered("<", power, number(_LOWEST_EXPONENT))
    power = builder.select(
        builder.fcmp_ordered(">", power, number(_HIGHEST_EXPONENT)), number(_HIGHEST_EXPONENT), power
    )
    rounder = number(1.5 * 2**23)  # adding it leaves a whole number in the low bits
    shifted = _fma(builder, power, number(1 / math.log(2)), rounder)
    twos, coarse_log = builder.fsub(shifted, rounder), 355 / 512
    rest = _fma(builder, twos, number(coarse_log - math.log(2)), _fma(builder, twos, number(-coarse_log), power))
    series = number(1 / math.factorial(7))
    for degree in range(6, -1, -1):
        series = _fma(builder, series, rest, number(1 / math.factorial(degree)))
    exponent = builder.shl(builder.bitcast(shifted, whole), _constant(whole, 23))
    return builder.select(
        small, number(0.0), builder.bitcast(builder.add(builder.bitcast(series, whole), exponent), kind)
    )


@_operation(lambda array, at, count: types.UniTuple(types.int64, count.literal_value))
def take(builder: Any, kind: Any, array: Any, at: Any, _: Any) -> Any:
    """Some neighbouring items of an int64 array, as a tuple."""
    return builder.load(_pointer(builder, kind, array, at))


@_operation(lambda vector, count: types.UniTuple(vector, count.literal_value))
def repeat(builder: Any, kind: Any, vector: Any, _: Any) -> Any:
    return cgutils.pack_array(builder, [vector] * kind.count)


@_operation(lambda array, at, count, lanes: types.UniTuple(_Vector(lanes.literal_value), count.literal_value))
def load_tile(builder: Any, kind: Any, array: Any, at: Any, *_: Any) -> Any:
    """A tile is a tuple of vectors."""
    return builder.load(_pointer(builder, kind, array, at), align=4)


@_operation(_nothing)
def store_tile(builder: Any, _: Any, array: Any, at: Any, stride: Any, tile: Any) -> None:
    for vector in cgutils.unpack_tuple(builder, tile):
        builder.store(vector, _pointer(builder, vector.type, array, at), align=4)
        at = builder.add(at, stride)


@_operation(_first)
def add_products(builder: Any, kind: Any, tile: Any, array: Any, starts: Any, at: Any, vector: Any) -> Any:
    """One more term of every sum in a tile: `tile[i] += array[starts[i] + at] * vector`."""
    sums = []
    for total, start in zip(cgutils.unpack_tuple(builder, tile), cgutils.unpack_tuple(builder, starts), strict=True):
        scalar = builder.load(builder.gep(builder.gep(array, [start]), [at]))
        sums.append(_fma(builder, _splat(builder, kind.element, scalar), vector, total))
    return cgutils.pack_array(builder, sums)
