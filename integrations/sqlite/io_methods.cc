#include "sqlite/io_methods.h"

#include <atomic>

namespace pagepool::sqlite {
namespace {

OpenFile& get_file(sqlite3_file* slot) { return *static_cast<FileSlot*>(slot)->file; }

OpenFile& get_usable_file(sqlite3_file* slot) {
  get_file(slot).require_usable_connection();
  return get_file(slot);
}

template <typename Function>
int change_file(sqlite3_file* slot, int failure_code, Function change) {
  return convert_exceptions(failure_code, [&] {
    get_file(slot).run_change([&] { change(get_file(slot)); });
    return SQLITE_OK;
  });
}

int close_file(sqlite3_file* slot) {
  delete &get_file(slot);
  return SQLITE_OK;
}

int read_file(sqlite3_file* slot, void* buffer, int size_bytes, sqlite3_int64 offset_bytes) {
  const int result = convert_exceptions(SQLITE_IOERR_READ, [&] {
    const std::span destination(static_cast<std::byte*>(buffer), size_bytes);
    const std::size_t read_bytes = get_usable_file(slot).read_bytes(offset_bytes, destination);
    return read_bytes == destination.size() ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
  });
  if (result != SQLITE_OK && result != SQLITE_IOERR_SHORT_READ) get_file(slot).report_failed_read();
  return result;
}

int write_file(sqlite3_file* slot, const void* buffer, int size_bytes, sqlite3_int64 offset_bytes) {
  return change_file(slot, SQLITE_IOERR_WRITE, [&](OpenFile& file) {
    file.write_bytes(offset_bytes, std::span(static_cast<const std::byte*>(buffer), size_bytes));
  });
}

int truncate_file(sqlite3_file* slot, sqlite3_int64 size_bytes) {
  return change_file(slot, SQLITE_IOERR_TRUNCATE,
                     [&](OpenFile& file) { file.set_size(size_bytes); });
}

int sync_file(sqlite3_file* slot, int /*flags*/) {
  return change_file(slot, SQLITE_IOERR_FSYNC, [](OpenFile& file) { file.sync_file(); });
}

int get_file_size(sqlite3_file* slot, sqlite3_int64* size_bytes) {
  const int result = convert_exceptions(SQLITE_IOERR_FSTAT, [&] {
    *size_bytes = static_cast<sqlite3_int64>(get_usable_file(slot).get_size());
    return SQLITE_OK;
  });
  if (result != SQLITE_OK) get_file(slot).report_failed_read();
  return result;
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

int get_device_characteristics(sqlite3_file* slot) {
  get_file(slot).finish_playback();
  return SQLITE_IOCAP_SAFE_APPEND | SQLITE_IOCAP_POWERSAFE_OVERWRITE | SQLITE_IOCAP_BATCH_ATOMIC;
}

int map_wal_index(sqlite3_file* slot, int region_index, int region_bytes, int /*may_extend*/,
                  void volatile** region) {
  *region = nullptr;
  return convert_exceptions(SQLITE_IOERR_SHMMAP, [&] {
    *region = get_database_file(slot).map_wal_index(region_index, region_bytes);
    return SQLITE_OK;
  });
}

int change_wal_locks(sqlite3_file* slot, int first_index, int lock_count, int flags) {
  const int result = convert_exceptions(SQLITE_IOERR_SHMLOCK, [&] {
    return get_database_file(slot).change_wal_locks(first_index, lock_count, flags) ? SQLITE_OK
                                                                                    : SQLITE_BUSY;
  });
  // A phase one that restarts the WAL takes another read lock.
  if (result != SQLITE_OK && result != SQLITE_BUSY && (flags & SQLITE_SHM_UNLOCK) == 0)
    get_file(slot).report_failed_read();
  return result;
}

void order_memory_accesses(sqlite3_file* slot) {
  log_exceptions([&] { get_database_file(slot).prepare_wal_index_barrier(); });
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

int unmap_wal_index(sqlite3_file* slot, int /*should_delete*/) {
  get_database_file(slot).unmap_wal_index();
  return SQLITE_OK;
}

constexpr sqlite3_io_methods kIoMethods = {
    .iVersion = 2,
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
    .xShmMap = map_wal_index,
    .xShmLock = change_wal_locks,
    .xShmBarrier = order_memory_accesses,
    .xShmUnmap = unmap_wal_index,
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
