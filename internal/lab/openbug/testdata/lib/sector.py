"""sector.py FILE OFFSET: mounts a FUSE view over one file, in which the 4 KiB at OFFSET give EIO until they are written. As a disk with one bad sector."""
import ctypes, errno, os, struct, sys
path, bad = sys.argv[1], int(sys.argv[2])
file, fuse = os.open(path, os.O_RDWR), os.open('/dev/fuse', os.O_RDWR)
if ctypes.CDLL(None).mount(b'sector', path.encode(), b'fuse', 0, f'fd={fuse},rootmode=100600,user_id=0,group_id=0,allow_other'.encode()):
    sys.exit('no FUSE mount')
print('mounted', flush=True)
attr = lambda: struct.pack('<QII6Q10I', 0, 0, 0, 1, os.fstat(file).st_size, 0, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
while True:
    try:
        call = os.read(fuse, 1 << 21)
    except OSError:
        break
    _, op, unique = struct.unpack_from('<IIQ', call)
    body, out, error = call[40:], b'', 0
    if op == 26:  # init
        out = struct.pack('<IIIIHHI', 7, 22, 0, 32, 0, 0, 1 << 17)
    elif op in (3, 4):  # getattr, setattr
        if op == 4 and struct.unpack_from('<I', body)[0] & 8:
            os.ftruncate(file, struct.unpack_from('<Q', body, 16)[0])
        out = attr()
    elif op == 14:  # open, with no cache
        out = struct.pack('<QII', 0, 1, 0)
    elif op == 15:  # a read gives what lies before the sector, as Linux does
        _, at, size = struct.unpack_from('<QQI', body)
        if bad <= at < bad + 4096:
            error = errno.EIO
        else:
            out = os.pread(file, min(size, bad - at) if at < bad else size, at)
    elif op == 16:  # write
        _, at, size = struct.unpack_from('<QQI', body)
        os.pwrite(file, body[40:40 + size], at)
        bad = -4096 if at <= bad and bad + 4096 <= at + size else bad
        out = struct.pack('<II', size, 0)
    elif op in (2, 36, 42):  # these take no answer
        continue
    elif op not in (18, 20, 25):  # release, fsync, flush
        error = errno.ENOSYS
    try:
        os.write(fuse, struct.pack('<IiQ', 16 + len(out), -error, unique) + out)
    except OSError:
        pass
