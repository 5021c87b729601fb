"""A portable SIMD vector type for Numba, which LLVM maps onto the CPU's registers.

Operators work lane by lane and keep the lane type; a scalar operand is cast to it and broadcast. Comparisons
give vectors of booleans. Loads and stores need no alignment.
"""

import operator
from typing import Any, TypeAlias

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import lower_builtin, models, register_model, type_callable

from nearcube.raster.kernels.jit import intrinsic
from nearcube.raster.kernels.memory import get_element_type

LANES = 16
WIDE_LANES = 64
LANE_INDICES = np.arange(LANES, dtype=np.int16)

Vector: TypeAlias = Any

_INT32 = ir.IntType(32)
# LLVM instructions for signed, unsigned and floating-point lanes.
_ARITHMETIC = {
    "add": ("add", "add", "fadd"),
    "sub": ("sub", "sub", "fsub"),
    "mul": ("mul", "mul", "fmul"),
    "truediv": ("", "", "fdiv"),
    "and": ("and_", "and_", ""),
    "or": ("or_", "or_", ""),
    "xor": ("xor", "xor", ""),
    "lshift": ("shl", "shl", ""),
    "rshift": ("ashr", "lshr", ""),
}
_COMPARISONS = {"eq": "==", "ne": "!=", "lt": "<", "le": "<=", "gt": ">", "ge": ">="}
_COMPARE = ("icmp_signed", "icmp_unsigned", "fcmp_ordered")


class _VectorType(types.Type):  # type: ignore[misc]
    def __init__(self, dtype: Any, count: int) -> None:
        self.dtype = dtype
        self.count = count
        super().__init__(f"Vector({dtype}, {count})")


class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, vector_type: _VectorType) -> None:
        lane_type = manager.lookup(vector_type.dtype).get_value_type()
        super().__init__(manager, vector_type, ir.VectorType(lane_type, vector_type.count))


register_model(_VectorType)(_VectorModel)


def _choose_name(names: tuple[str, str, str], dtype: Any) -> str:
    return names[2 if isinstance(dtype, types.Float) else 0 if getattr(dtype, "signed", False) else 1]


def _emit_broadcast(context: Any, builder: Any, value: Any, value_type: Any, vector_type: Any) -> Any:
    if isinstance(value_type, _VectorType):
        return value
    undefined = ir.Constant(context.get_value_type(vector_type), ir.Undefined)
    lane = context.cast(builder, value, value_type, vector_type.dtype)
    zeros = ir.Constant(ir.VectorType(_INT32, vector_type.count), None)
    return builder.shuffle_vector(builder.insert_element(undefined, lane, _INT32(0)), undefined, zeros)


def _emit_call(builder: Any, name: str, return_type: Any, arguments: Any) -> Any:
    vector_type = arguments[0].type
    function = cgutils.get_or_insert_function(
        builder.module,
        ir.FunctionType(return_type, [argument.type for argument in arguments]),
        f"llvm.{name}.v{vector_type.count}{vector_type.element.intrinsic_name}",
    )
    return builder.call(function, arguments)


def _unify_types(*operand_types: Any) -> Any:
    vector_types = {operand for operand in operand_types if isinstance(operand, _VectorType)}
    return vector_types.pop() if len(vector_types) == 1 else None


def _emit_operands(context: Any, builder: Any, operand_types: Any, operands: Any) -> list[Any]:
    vector_type = _unify_types(*operand_types)
    pairs = zip(operands, operand_types, strict=True)
    return [_emit_broadcast(context, builder, value, value_type, vector_type) for value, value_type in pairs]


def _define_operator(name: str, instructions: tuple[str, str, str], *predicate: str) -> None:
    def infer_type(left, right):  # type: ignore[no-untyped-def]
        vector_type = _unify_types(left, right)
        return _VectorType(types.boolean, vector_type.count) if vector_type and predicate else vector_type

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        emit = getattr(builder, _choose_name(instructions, _unify_types(*signature.args).dtype))
        return emit(*predicate, *_emit_operands(context, builder, signature.args, arguments))

    function = getattr(operator, f"__{name}__")
    type_callable(function)(lambda _: infer_type)
    lower_builtin(function, _VectorType, types.Any)(generate)
    lower_builtin(function, types.Number, _VectorType)(generate)


for _name, _instructions in _ARITHMETIC.items():
    _define_operator(_name, _instructions)
    _define_operator(f"i{_name}", _instructions)
for _name, _predicate in _COMPARISONS.items():
    _define_operator(_name, _COMPARE, _predicate)


def _type_lanewise(names: tuple[str, str, str], *operand_types: Any) -> Any:
    vector_type = _unify_types(*operand_types)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        operands = _emit_operands(context, builder, signature.args, arguments)
        return _emit_call(builder, _choose_name(names, vector_type.dtype), operands[0].type, operands)

    return vector_type(*operand_types), generate


def _type_reduction(name: str, vector_type: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _emit_call(builder, f"vector.reduce.{name}", arguments[0].type.element, arguments)

    return vector_type.dtype(vector_type), generate


def _type_load(pointer_type: Any, lane_count: int) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector_type = context.get_value_type(signature.return_type)
        address = builder.bitcast(builder.gep(arguments[0], [arguments[1]]), vector_type.as_pointer())
        return builder.load(address, align=1)

    return _VectorType(pointer_type.dtype, lane_count)(pointer_type, types.int64), generate


@intrinsic
def load(_: Any, pointer: Any, index: Any) -> Any:
    """Return `pointer[index : index + LANES]`."""
    return _type_load(pointer, LANES)


@intrinsic
def load_wide(_: Any, pointer: Any, index: Any) -> Any:
    """Return `pointer[index : index + WIDE_LANES]`."""
    return _type_load(pointer, WIDE_LANES)


@intrinsic
def load_like(_: Any, pointer: Any, index: Any, example: Any) -> Any:
    """Return as many elements from `pointer[index]` on as the vector `example` has lanes."""
    signature, generate = _type_load(pointer, example.count)
    return signature.return_type(*signature.args, example), generate


@intrinsic
def store(_: Any, pointer: Any, index: Any, vector: Any) -> Any:
    """Write `vector`, which must have the element type of `pointer`, from `pointer[index]` on."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address = builder.bitcast(builder.gep(arguments[0], [arguments[1]]), arguments[2].type.as_pointer())
        builder.store(arguments[2], address, align=1)

    return (types.void(pointer, types.int64, vector), generate) if pointer.dtype == vector.dtype else None


@intrinsic
def broadcast(_: Any, value: Any, example: Any) -> Any:
    """Return a vector of `value` with the type of the vector, or `LANES` of the elements, of `example`."""
    is_vector = isinstance(example, _VectorType)
    vector_type = example if is_vector else _VectorType(get_element_type(example), LANES)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _emit_broadcast(context, builder, arguments[0], value, vector_type)

    return vector_type(value, example), generate


@intrinsic
def convert(_: Any, vector: Any, example: Any) -> Any:
    """Cast each lane to the element type of `example`. Floats are rounded half to even into integers."""
    source, target = vector.dtype, get_element_type(example)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        value, is_wider = arguments[0], target.bitwidth > source.bitwidth
        if isinstance(target, types.Float):
            names = ("sitofp", "uitofp", "fpext" if is_wider else "fptrunc")
        else:
            names = ("sext", "zext", "fptosi") if is_wider else ("trunc", "trunc", "fptosi")
            if isinstance(source, types.Float):
                value = _emit_call(builder, "rint", value.type, [value])
        emit = getattr(builder, _choose_name(names, source))
        return emit(value, context.get_value_type(signature.return_type))

    return _VectorType(target, vector.count)(vector, example), generate


@intrinsic
def reinterpret(_: Any, vector: Any, example: Any) -> Any:
    """Return the bits of each lane as the element type of `example`, which must have the same width."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(arguments[0], context.get_value_type(signature.return_type))

    return _VectorType(get_element_type(example), vector.count)(vector, example), generate


@intrinsic
def select(_: Any, condition: Any, if_true: Any, if_false: Any) -> Any:
    """Return the lanes of `if_true` where `condition` holds, and those of `if_false` elsewhere."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        operands = _emit_operands(context, builder, signature.args[1:], arguments[1:])
        return builder.select(arguments[0], *operands)

    return _unify_types(if_true, if_false)(condition, if_true, if_false), generate


@intrinsic
def take(_: Any, source: Any, indices: Any) -> Any:
    """Return `source[indices]`: a permutation if `source` is a vector, scalar loads if it is a pointer."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        result = ir.Constant(context.get_value_type(signature.return_type), ir.Undefined)
        for lane in range(indices.count):
            index = builder.extract_element(arguments[1], _INT32(lane))
            if isinstance(source, _VectorType):
                value = builder.extract_element(arguments[0], index)
            else:
                value = builder.load(builder.gep(arguments[0], [index]))
            result = builder.insert_element(result, value, _INT32(lane))
        return result

    return _VectorType(source.dtype, indices.count)(source, indices), generate


@intrinsic
def take_pairs(_: Any, pointer: Any, indices: Any) -> Any:
    """Return `pointer[indices]` and `pointer[indices + 1]`, with one load for each lane."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pair_type = ir.IntType(2 * pointer.dtype.bitwidth)
        pairs = ir.Constant(ir.VectorType(pair_type, indices.count), ir.Undefined)
        for lane in map(_INT32, range(indices.count)):
            address = builder.gep(arguments[0], [builder.extract_element(arguments[1], lane)])
            pair = builder.load(builder.bitcast(address, pair_type.as_pointer()), align=1, typ=pair_type)
            pairs = builder.insert_element(pairs, pair, lane)
        values = builder.bitcast(
            pairs, ir.VectorType(context.get_value_type(pointer.dtype), 2 * indices.count)
        )
        masks = (
            ir.VectorType(_INT32, indices.count)([*range(start, 2 * indices.count, 2)]) for start in (0, 1)
        )
        halves = [builder.shuffle_vector(values, values, mask) for mask in masks]
        return context.make_tuple(builder, signature.return_type, halves)

    return types.UniTuple(_VectorType(pointer.dtype, indices.count), 2)(pointer, indices), generate


@intrinsic
def get_lane(_: Any, vector: Any, index: Any) -> Any:
    """Return lane `index` of `vector`."""
    return vector.dtype(vector, types.int64), lambda _, builder, __, values: builder.extract_element(*values)


@intrinsic
def pack_bits(_: Any, vector: Any) -> Any:
    """Return the int64 whose bit i is lane i of the boolean `vector`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.zext(builder.bitcast(arguments[0], ir.IntType(vector.count)), ir.IntType(64))

    return types.int64(vector), generate


@intrinsic
def minimum(_: Any, left: Any, right: Any) -> Any:
    """Return the smaller of each pair of lanes, ignoring a NaN."""
    return _type_lanewise(("smin", "umin", "minnum"), left, right)


@intrinsic
def maximum(_: Any, left: Any, right: Any) -> Any:
    """Return the larger of each pair of lanes, ignoring a NaN."""
    return _type_lanewise(("smax", "umax", "maxnum"), left, right)


@intrinsic
def midpoint(_: Any, left: Any, right: Any) -> Any:
    """Return the mean of each pair of lanes, without overflow. Integers are rounded half to even."""

    def average_integers(left: Vector, right: Vector) -> Vector:
        rounded_down = (left & right) + ((left ^ right) >> 1)
        return rounded_down + ((left ^ right) & rounded_down & 1)

    def average_floats(left: Vector, right: Vector) -> Vector:
        return left * 0.5 + right * 0.5

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        function = average_floats if isinstance(left.dtype, types.Float) else average_integers
        return context.compile_internal(builder, function, signature, arguments)

    return left(left, right), generate


@intrinsic
def absolute(_: Any, vector: Any) -> Any:
    """Return the magnitude of each floating-point lane."""
    return _type_lanewise(("", "", "fabs"), vector)


@intrinsic
def floor(_: Any, vector: Any) -> Any:
    """Round each floating-point lane down."""
    return _type_lanewise(("", "", "floor"), vector)


@intrinsic
def shift_pair_right(_: Any, high: Any, low: Any, bit_count: Any) -> Any:
    """Return the low half of `high:low` shifted right by `bit_count` modulo the lane width."""
    return _type_lanewise(("fshr", "fshr", ""), high, low, bit_count)


@intrinsic
def accumulate_lanes(_: Any, vector: Any) -> Any:
    """Return the running sums of the integer lanes."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        sums, count = arguments[0], vector.count
        for shift in (1 << exponent for exponent in range(count.bit_length() - 1)):
            mask = ir.VectorType(_INT32, count)([*range(count - shift, 2 * count - shift)])
            sums = builder.add(sums, builder.shuffle_vector(sums.type(None), sums, mask))
        return sums

    return vector(vector), generate


@intrinsic
def reduce_add(_: Any, vector: Any) -> Any:
    """Return the sum of the integer lanes."""
    return _type_reduction("add", vector)


@intrinsic
def reduce_or(_: Any, vector: Any) -> Any:
    """Return the bitwise OR of the lanes; for booleans, whether any is true."""
    return _type_reduction("or", vector)


@intrinsic
def reduce_and(_: Any, vector: Any) -> Any:
    """Return the bitwise AND of the lanes; for booleans, whether all are true."""
    return _type_reduction("and", vector)


@intrinsic
def count_leading_zeros(_: Any, value: Any) -> Any:
    """Return the number of zero bits above the highest set bit of the int64 `value`."""
    return types.int64(types.int64), lambda _, builder, __, values: builder.ctlz(*values, cgutils.false_bit)


@intrinsic
def count_trailing_zeros(_: Any, value: Any) -> Any:
    """Return the number of zero bits below the lowest set bit of the int64 `value`."""
    return types.int64(types.int64), lambda _, builder, __, values: builder.cttz(*values, cgutils.false_bit)
