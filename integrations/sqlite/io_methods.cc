#include "sqlite/io_methods.h"

namespace pagepool::sqlite {
namespace {

OpenFile& get_file(sqlite3_file* slot) { return *static_cast<FileSlot*>(slot)->file; }

int close_file(sqlite3_file* slot) {
  delete &get_file(slot);
  return SQLITE_OK;
}

int read_file(sqlite3_file* slot, void* buffer, int size_bytes, sqlite3_int64 offset_bytes) {
  return convert_exceptions(SQLITE_IOERR_READ, [&] {
    const std::span destination(static_cast<std::byte*>(buffer), size_bytes);
    const std::size_t read_bytes = get_file(slot).read_bytes(offset_bytes, destination);
    return read_bytes == destination.size() ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
  });
}

int write_file(sqlite3_file* slot, const void* buffer, int size_bytes, sqlite3_int64 offset_bytes) {
  return convert_exceptions(SQLITE_IOERR_WRITE, [&] {
    get_file(slot).write_bytes(offset_bytes,
                               std::span(static_cast<const std::byte*>(buffer), size_bytes));
    return SQLITE_OK;
  });
}

int truncate_file(sqlite3_file* slot, sqlite3_int64 size_bytes) {
  return convert_exceptions(SQLITE_IOERR_TRUNCATE, [&] {
    get_file(slot).set_size(size_bytes);
    return SQLITE_OK;
  });
}

int sync_file(sqlite3_file* slot, int /*flags*/) {
  return convert_exceptions(SQLITE_IOERR_FSYNC, [&] {
    get_file(slot).sync_file();
    return SQLITE_OK;
  });
}

int get_file_size(sqlite3_file* slot, sqlite3_int64* size_bytes) {
  return convert_exceptions(SQLITE_IOERR_FSTAT, [&] {
    *size_bytes = static_cast<sqlite3_int64>(get_file(slot).get_size());
    return SQLITE_OK;
  });
}

int lock_file(sqlite3_file* slot, int level) {
  return convert_exceptions(SQLITE_IOERR_LOCK, [&] {
    return get_database_file(slot).raise_lock(level) ? SQLITE_OK : SQLITE_BUSY;
  });
}

int unlock_file(sqlite3_file* slot, int level) {
  return convert_exceptions(SQLITE_IOERR_UNLOCK, [&] {
    get_database_file(slot).lower_lock(level);
    return SQLITE_OK;
  });
}

int check_reserved_lock(sqlite3_file* slot, int* is_reserved) {
  return convert_exceptions(SQLITE_IOERR_CHECKRESERVEDLOCK, [&] {
    *is_reserved = get_database_file(slot).is_reserved() ? 1 : 0;
    return SQLITE_OK;
  });
}

int control_file(sqlite3_file* slot, int opcode, void* argument) {
  return convert_exceptions(SQLITE_IOERR_FSYNC,
                            [&] { return get_file(slot).control_file(opcode, argument); });
}

// A write never damages other bytes, so the smallest sector that SQLite supports is correct.
int get_sector_size(sqlite3_file* /*slot*/) { return 512; }

int get_device_characteristics(sqlite3_file* /*slot*/) {
  return SQLITE_IOCAP_SAFE_APPEND | SQLITE_IOCAP_POWERSAFE_OVERWRITE | SQLITE_IOCAP_BATCH_ATOMIC;
}

constexpr sqlite3_io_methods kIoMethods = {
    .iVersion = 1,
    .xClose = close_file,
    .xRead = read_file,
    .xWrite = write_file,
    .xTruncate = truncate_file,
    .xSync = sync_file,
    .xFileSize = get_file_size,
    .xLock = lock_file,
    .xUnlock = unlock_file,
    .xCheckReservedLock = check_reserved_lock,
    .xFileControl = control_file,
    .xSectorSize = get_sector_size,
    .xDeviceCharacteristics = get_device_characteristics,
};

}  // namespace

void install_file(sqlite3_file* slot, std::unique_ptr<OpenFile> file) {
  *static_cast<FileSlot*>(slot) = {{&kIoMethods}, file.release()};
}

DatabaseFile& get_database_file(sqlite3_file* slot) {
  if (slot->pMethods != &kIoMethods) {
    throw SqliteError(SQLITE_CANTOPEN, "the pagepool VFS cannot be wrapped in a VFS shim");
  }
  return dynamic_cast<DatabaseFile&>(get_file(slot));
}

}  // namespace pagepool::sqlite
