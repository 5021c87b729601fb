"""Typed pointers and the C library calls that kernels make."""

from typing import Any, TypeAlias

from numba import types

from nearcube.raster.kernels.jit import intrinsic

Pointer: TypeAlias = Any
Array: TypeAlias = Any
Row: TypeAlias = Any  # An element of a structured array.

open_file = types.ExternalFunction("open", types.int32(types.int64, types.int32))
close_file = types.ExternalFunction("close", types.int32(types.int32))
read_file = types.ExternalFunction("pread", types.int64(types.int32, types.int64, types.int64, types.int64))


def get_element_type(example: Any) -> Any:
    """Return the Numba type of the elements of `example`: a scalar class, dtype, array, pointer or vector."""
    return example.instance_type if isinstance(example, types.NumberClass) else example.dtype


@intrinsic
def get_pointer(_: Any, source: Any, example: Any) -> Any:
    """Return the address, pointer or array `source` as a pointer to the element type of `example`."""
    pointer_type = types.CPointer(get_element_type(example))

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        value = arguments[0]
        if isinstance(source, types.Integer):
            return builder.inttoptr(value, context.get_value_type(pointer_type))
        if isinstance(source, types.Array):
            value = context.make_array(source)(context, builder, value).data
        return builder.bitcast(value, context.get_value_type(pointer_type))

    return pointer_type(source, example), generate


@intrinsic
def get_address(_: Any, pointer: Any) -> Any:
    """Return `pointer` as an integer."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(arguments[0], context.get_value_type(types.int64))

    return types.int64(pointer), generate


@intrinsic
def get_item_size(_: Any, pointer: Any) -> Any:
    """Return the bytes in an element of `pointer`, as a compile-time constant."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return context.get_constant(types.int64, pointer.dtype.bitwidth // 8)

    return types.int64(pointer), generate


@intrinsic
def get_row(_: Any, address: Any, dtype: Any) -> Any:
    """Return a reference to the value of the structured `dtype` at `address`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(dtype.dtype))

    return dtype.dtype(types.int64, dtype), generate


@intrinsic
def offset_pointer(_: Any, pointer: Any, element_count: Any) -> Any:
    """Return `pointer` advanced by `element_count` elements."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.gep(arguments[0], [arguments[1]])

    return pointer(pointer, types.int64), generate
