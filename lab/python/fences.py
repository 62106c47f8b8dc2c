"""The copy of its fence that a LUN holds after its journal."""

import struct


def copy_of_a_fence(epoch: int) -> bytes:
    mark = b"TNDMFNC1" + struct.pack(">II", 0x5400_0000 + epoch, 1)
    crc = 0xFFFFFFFF
    for byte in mark:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return mark + struct.pack(">I", crc ^ 0xFFFFFFFF)
