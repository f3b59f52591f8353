// Usage: sqlite_vfs_driver EXTENSION_PATH SOCKET_PATH
//
// Calls the VFS methods directly, as a SQLite built with SQLITE_ENABLE_BATCH_ATOMIC_WRITE would.

#define SQLITE_CORE 1  // Makes sqlite3ext.h declare only the table of functions.

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <sqlite3ext.h>

#include <atomic>
#include <memory>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

constexpr int kMiB = 1 << 20;
const char* socket_path = nullptr;
sqlite3_api_routines extension_api;  // The extension calls SQLite through this copy.

int copy_extension_api(sqlite3* /*connection*/, char** /*message*/,
                       const sqlite3_api_routines* api) {
  extension_api = *api;
  return SQLITE_OK;
}

// The database file of a new connection to the current test's database.
class DatabaseFile {
 public:
  DatabaseFile() {
    const std::string uri = std::string("file:") +
                            testing::UnitTest::GetInstance()->current_test_info()->name() +
                            "?vfs=pagepool&socket=" + socket_path;
    const int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE | SQLITE_OPEN_URI;
    EXPECT_EQ(sqlite3_open_v2(uri.c_str(), &connection_, flags, nullptr), SQLITE_OK);
    sqlite3_file_control(connection_, "main", SQLITE_FCNTL_FILE_POINTER, &file_);
  }
  DatabaseFile(const DatabaseFile&) = delete;
  ~DatabaseFile() { sqlite3_close(connection_); }

  int acquire_lock(int level) { return file_->pMethods->xLock(file_, level); }
  void release_lock(int level) { EXPECT_EQ(file_->pMethods->xUnlock(file_, level), SQLITE_OK); }
  int control_file(int opcode) { return file_->pMethods->xFileControl(file_, opcode, nullptr); }
  int sync_file() { return file_->pMethods->xSync(file_, SQLITE_SYNC_NORMAL); }
  int set_size(std::size_t size_bytes) { return file_->pMethods->xTruncate(file_, size_bytes); }
  int get_characteristics() { return file_->pMethods->xDeviceCharacteristics(file_); }
  int write_bytes(std::size_t offset_bytes, const std::string& bytes) {
    return file_->pMethods->xWrite(file_, bytes.data(), bytes.size(), offset_bytes);
  }
  int read_bytes(std::size_t offset_bytes, std::string& bytes) {
    return file_->pMethods->xRead(file_, bytes.data(), bytes.size(), offset_bytes);
  }
  volatile char& map_wal_index() {
    volatile void* region = nullptr;
    EXPECT_EQ(file_->pMethods->xShmMap(file_, 0, 32768, 1, &region), SQLITE_OK);
    return *static_cast<volatile char*>(region);
  }
  int lock_wal(int first_index, int lock_count, int mode) {
    return file_->pMethods->xShmLock(file_, first_index, lock_count, SQLITE_SHM_LOCK | mode);
  }
  void unlock_wal(int index, int mode) {
    EXPECT_EQ(file_->pMethods->xShmLock(file_, index, 1, SQLITE_SHM_UNLOCK | mode), SQLITE_OK);
  }
  void delete_volume() {
    sqlite3_vfs* vfs = sqlite3_vfs_find("pagepool");
    EXPECT_EQ(vfs->xDelete(vfs, sqlite3_db_filename(connection_, "main"), 0), SQLITE_OK);
  }
  int run_script(const char* script) {
    return sqlite3_exec(connection_, script, nullptr, nullptr, nullptr);
  }
  sqlite3_file* open_wal() {
    EXPECT_EQ(run_script("PRAGMA journal_mode = wal; PRAGMA user_version"), SQLITE_OK);
    sqlite3_file* wal = nullptr;
    sqlite3_file_control(connection_, "main", SQLITE_FCNTL_JOURNAL_POINTER, &wal);
    return wal;
  }
  const char* get_journal_path() {
    return sqlite3_filename_journal(sqlite3_db_filename(connection_, "main"));
  }
  bool is_reserved() {
    int result = 0;
    EXPECT_EQ(file_->pMethods->xCheckReservedLock(file_, &result), SQLITE_OK);
    return result != 0;
  }
  std::string read_contents() {
    sqlite3_int64 size_bytes = 0;
    EXPECT_EQ(file_->pMethods->xFileSize(file_, &size_bytes), SQLITE_OK);
    std::string contents(size_bytes, '?');
    EXPECT_EQ(read_bytes(0, contents), SQLITE_OK);
    return contents;
  }

 private:
  sqlite3* connection_ = nullptr;
  sqlite3_file* file_ = nullptr;
};

using JournalPointer = std::unique_ptr<sqlite3_file, void (*)(sqlite3_file*)>;

JournalPointer open_journal(const char* path, int flags) {
  sqlite3_vfs* vfs = sqlite3_vfs_find("pagepool");
  JournalPointer journal(static_cast<sqlite3_file*>(sqlite3_malloc(vfs->szOsFile)),
                         [](sqlite3_file* file) {
                           file->pMethods->xClose(file);
                           sqlite3_free(file);
                         });
  EXPECT_EQ(vfs->xOpen(vfs, path, journal.get(), flags | SQLITE_OPEN_READWRITE, nullptr),
            SQLITE_OK);
  return journal;
}

// SQLite 3.53 deletes the super-journal only then.
TEST(VfsTest, SuperJournalListsTheRecoveredJournalUnderItsCurrentPath) {
  DatabaseFile database;
  const std::string journal_path = database.get_journal_path();
  const std::string stored_path = "pagepool:/." + journal_path.substr(journal_path.find('/'));
  const std::string other_entry = stored_path + "-other" + '\0';
  JournalPointer file = open_journal((journal_path + "-mj").c_str(), SQLITE_OPEN_SUPER_JOURNAL);
  const std::string entry = stored_path + '\0';
  ASSERT_EQ(file->pMethods->xWrite(file.get(), entry.data(), entry.size(), 0), SQLITE_OK);
  ASSERT_EQ(
      file->pMethods->xWrite(file.get(), other_entry.data(), other_entry.size(), entry.size()),
      SQLITE_OK);
  ASSERT_EQ(file->pMethods->xSync(file.get(), SQLITE_SYNC_NORMAL), SQLITE_OK);

  std::string super_path = stored_path + "-mj";
  const std::string record = super_path + std::string(16, 't');  // The length of the trailer.
  file = open_journal(database.get_journal_path(), SQLITE_OPEN_MAIN_JOURNAL);
  ASSERT_EQ(file->pMethods->xWrite(file.get(), record.data(), record.size(), 0), SQLITE_OK);
  ASSERT_EQ(file->pMethods->xRead(file.get(), super_path.data(), super_path.size(), 0), SQLITE_OK);

  file = open_journal(super_path.c_str(), SQLITE_OPEN_SUPER_JOURNAL);
  sqlite3_int64 size_bytes = 0;
  ASSERT_EQ(file->pMethods->xFileSize(file.get(), &size_bytes), SQLITE_OK);
  std::string list(size_bytes, '?');
  ASSERT_EQ(file->pMethods->xRead(file.get(), list.data(), list.size(), 0), SQLITE_OK);
  EXPECT_EQ(list, journal_path + '\0' + other_entry);
}

TEST(VfsTest, AtomicWriteIsInvisibleUntilItsCommit) {
  DatabaseFile writer;
  ASSERT_NE(writer.get_characteristics() & SQLITE_IOCAP_BATCH_ATOMIC, 0);
  ASSERT_EQ(writer.control_file(SQLITE_FCNTL_BEGIN_ATOMIC_WRITE), SQLITE_OK);
  const std::string contents(7 * kMiB, 'a');
  ASSERT_EQ(writer.write_bytes(0, contents), SQLITE_OK);
  EXPECT_EQ(DatabaseFile().read_contents().size(), 0);
  ASSERT_EQ(writer.control_file(SQLITE_FCNTL_COMMIT_ATOMIC_WRITE), SQLITE_OK);
  EXPECT_TRUE(DatabaseFile().read_contents() == contents);
}

TEST(VfsTest, OversizedAtomicWriteFailsWithIoErrorAndRollsBack) {
  DatabaseFile writer;
  ASSERT_EQ(writer.write_bytes(0, "old"), SQLITE_OK);
  ASSERT_EQ(writer.sync_file(), SQLITE_OK);
  const std::string contents(9 * kMiB, 'a');
  ASSERT_EQ(writer.control_file(SQLITE_FCNTL_BEGIN_ATOMIC_WRITE), SQLITE_OK);
  ASSERT_EQ(writer.write_bytes(0, contents), SQLITE_IOERR_WRITE);
  ASSERT_EQ(writer.control_file(SQLITE_FCNTL_ROLLBACK_ATOMIC_WRITE), SQLITE_OK);
  EXPECT_TRUE(writer.read_contents() == "old");
  EXPECT_TRUE(DatabaseFile().read_contents() == "old");

  ASSERT_EQ(writer.write_bytes(0, contents), SQLITE_OK);
  ASSERT_EQ(writer.sync_file(), SQLITE_OK);
  EXPECT_TRUE(DatabaseFile().read_contents() == contents);
}

TEST(VfsTest, ShortReadZeroesTheRestOfTheBuffer) {
  DatabaseFile file;
  ASSERT_EQ(file.write_bytes(0, "abcdef"), SQLITE_OK);
  ASSERT_EQ(file.set_size(3), SQLITE_OK);
  std::string bytes = "????";
  EXPECT_EQ(file.read_bytes(1, bytes), SQLITE_IOERR_SHORT_READ);
  EXPECT_EQ(bytes, std::string("bc\0\0", 4));
}

TEST(VfsTest, RandomWritesAndTruncationsMatchAString) {
  DatabaseFile file;
  std::string expected;
  std::mt19937 random(1);
  for (int step = 0; step < 1000; ++step) {
    const std::size_t offset_bytes = random() % (step % 100 == 0 ? 3 * kMiB : 50'000);
    if (const unsigned choice = random() % 8; choice == 0) {
      ASSERT_EQ(file.set_size(offset_bytes), SQLITE_OK);
      expected.resize(offset_bytes);
    } else if (choice == 1) {
      ASSERT_EQ(file.sync_file(), SQLITE_OK);
      ASSERT_TRUE(DatabaseFile().read_contents() == expected) << "step=" << step;
    } else {
      const std::string bytes(1 + random() % 20'000, static_cast<char>('a' + step % 26));
      ASSERT_EQ(file.write_bytes(offset_bytes, bytes), SQLITE_OK);
      expected.resize(std::max(expected.size(), offset_bytes));
      expected.replace(offset_bytes, bytes.size(), bytes);
    }
    ASSERT_TRUE(file.read_contents() == expected) << "step=" << step;
  }
}

TEST(VfsTest, LockLevelsExcludeEachOtherAsDocumented) {
  DatabaseFile writer;
  DatabaseFile reader;
  ASSERT_EQ(reader.acquire_lock(SQLITE_LOCK_SHARED), SQLITE_OK);
  ASSERT_EQ(writer.acquire_lock(SQLITE_LOCK_SHARED), SQLITE_OK);
  EXPECT_FALSE(reader.is_reserved());
  ASSERT_EQ(writer.acquire_lock(SQLITE_LOCK_RESERVED), SQLITE_OK);
  EXPECT_TRUE(reader.is_reserved());
  EXPECT_EQ(reader.acquire_lock(SQLITE_LOCK_RESERVED), SQLITE_BUSY);
  EXPECT_EQ(DatabaseFile().acquire_lock(SQLITE_LOCK_SHARED), SQLITE_OK);

  EXPECT_EQ(writer.acquire_lock(SQLITE_LOCK_EXCLUSIVE), SQLITE_BUSY);
  EXPECT_EQ(DatabaseFile().acquire_lock(SQLITE_LOCK_SHARED), SQLITE_BUSY);  // PENDING remains.
  reader.release_lock(SQLITE_LOCK_NONE);
  EXPECT_EQ(writer.acquire_lock(SQLITE_LOCK_EXCLUSIVE), SQLITE_OK);
  EXPECT_EQ(reader.acquire_lock(SQLITE_LOCK_SHARED), SQLITE_BUSY);

  writer.release_lock(SQLITE_LOCK_SHARED);
  EXPECT_EQ(reader.acquire_lock(SQLITE_LOCK_SHARED), SQLITE_OK);
  // A rollback of a hot journal skips RESERVED.
  EXPECT_EQ(reader.acquire_lock(SQLITE_LOCK_EXCLUSIVE), SQLITE_BUSY);
  EXPECT_FALSE(writer.is_reserved());
}

TEST(VfsTest, ContendedLocksAreMutuallyExclusive) {
  std::atomic<int> shared_count = 0;
  std::atomic<int> reserved_count = 0;
  std::atomic<int> exclusive_acquisition_count = 0;
  const auto contend_for_locks = [&] {
    DatabaseFile file;
    while (exclusive_acquisition_count < 5000) {
      if (file.acquire_lock(SQLITE_LOCK_SHARED) != SQLITE_OK) continue;
      ++shared_count;
      if (file.acquire_lock(SQLITE_LOCK_RESERVED) == SQLITE_OK) {
        EXPECT_EQ(++reserved_count, 1);
        while (file.acquire_lock(SQLITE_LOCK_EXCLUSIVE) != SQLITE_OK) sqlite3_sleep(0);
        ++exclusive_acquisition_count;
        EXPECT_EQ(shared_count, 1);
        --reserved_count;
      }
      --shared_count;
      file.release_lock(SQLITE_LOCK_NONE);
    }
  };
  std::vector<std::jthread> threads(3);
  for (std::jthread& thread : threads) thread = std::jthread(contend_for_locks);
}

// SQLite 3.56 writes the page first when a frame overwrites an older one.
TEST(VfsTest, CommitFrameIsStoredWithoutASyncInEitherWriteOrder) {
  constexpr int kHeaderBytes = 24;
  constexpr int kPageBytes = 4096;
  const std::string bytes(kPageBytes, 'a');
  DatabaseFile writer;
  DatabaseFile reader;
  sqlite3_file* writer_wal = writer.open_wal();
  sqlite3_file* reader_wal = reader.open_wal();
  sqlite3_int64 frame_offset = 32;
  for (const bool is_header_first : {true, false, false, true}) {
    for (const bool is_header : {is_header_first, !is_header_first}) {
      ASSERT_EQ(writer_wal->pMethods->xWrite(writer_wal, bytes.data(),
                                             is_header ? kHeaderBytes : kPageBytes,
                                             frame_offset + (is_header ? 0 : kHeaderBytes)),
                SQLITE_OK);
    }
    frame_offset += kHeaderBytes + kPageBytes;
    sqlite3_int64 size_bytes = 0;
    ASSERT_EQ(reader_wal->pMethods->xFileSize(reader_wal, &size_bytes), SQLITE_OK);
    EXPECT_EQ(size_bytes, frame_offset) << "is_header_first=" << is_header_first;
  }
}

TEST(VfsTest, WalIndexIsSharedAndEndsWithItsLastConnection) {
  {
    DatabaseFile first;
    first.map_wal_index() = 7;
    EXPECT_EQ(+DatabaseFile().map_wal_index(), 7);
  }
  EXPECT_EQ(+DatabaseFile().map_wal_index(), 0);
}

TEST(VfsTest, RefusedRangeOfWalLocksLeavesNoneHeld) {
  DatabaseFile reader;
  DatabaseFile writer;
  reader.map_wal_index() = 0;
  writer.map_wal_index() = 0;
  ASSERT_EQ(reader.lock_wal(5, 1, SQLITE_SHM_SHARED), SQLITE_OK);
  EXPECT_EQ(writer.lock_wal(4, 4, SQLITE_SHM_EXCLUSIVE), SQLITE_BUSY);
  EXPECT_EQ(reader.lock_wal(4, 1, SQLITE_SHM_EXCLUSIVE), SQLITE_OK);
  EXPECT_EQ(writer.lock_wal(4, 1, SQLITE_SHM_SHARED), SQLITE_BUSY);
  EXPECT_EQ(writer.lock_wal(5, 1, SQLITE_SHM_SHARED), SQLITE_OK);
}

TEST(VfsTest, ContendedWalLocksAreMutuallyExclusive) {
  constexpr int kExclusiveWeight = 100;
  std::atomic<int> held_weight = 0;
  std::vector<DatabaseFile> files(4);
  std::vector<std::jthread> threads;
  for (DatabaseFile& file : files) {
    file.map_wal_index() = 0;
    threads.emplace_back([&] {
      for (int count = 0; count < 200'000; ++count) {
        const bool is_exclusive = count % 3 == 0;
        const int mode = is_exclusive ? SQLITE_SHM_EXCLUSIVE : SQLITE_SHM_SHARED;
        if (file.lock_wal(4, 1, mode) != SQLITE_OK) continue;
        const int weight = is_exclusive ? kExclusiveWeight : 1;
        ASSERT_LT(held_weight.fetch_add(weight), is_exclusive ? 1 : kExclusiveWeight);
        held_weight -= weight;
        file.unlock_wal(4, mode);
      }
    });
  }
}

TEST(VfsTest, ConnectionCannotRecordACheckpointThatFailedAtItsEnd) {
  DatabaseFile checkpointer;
  DatabaseFile reader;
  volatile char& backfill_count = checkpointer.map_wal_index();
  reader.map_wal_index() = 1;
  ASSERT_EQ(checkpointer.write_bytes(0, "page"), SQLITE_OK);
  checkpointer.delete_volume();

  EXPECT_NE(checkpointer.control_file(SQLITE_FCNTL_CKPT_DONE), SQLITE_OK);
  backfill_count = 2;

  EXPECT_EQ(+reader.map_wal_index(), 1);
  checkpointer.unlock_wal(3, SQLITE_SHM_EXCLUSIVE);
  EXPECT_EQ(+backfill_count, 1);
  reader.map_wal_index() = 3;
  EXPECT_EQ(+backfill_count, 3);
  EXPECT_EQ(reader.lock_wal(0, 1, SQLITE_SHM_EXCLUSIVE), SQLITE_OK);
}

// SQLite before 3.51.3 would record the frames of the restarted WAL as copied.
TEST(VfsTest, CheckpointCopiesNothingOnceTheWalIsRestarted) {
  constexpr int kSaltOffset = 32;
  for (const bool is_restarted : {false, true}) {
    DatabaseFile checkpointer;
    DatabaseFile writer;
    checkpointer.map_wal_index() = 0;
    ASSERT_EQ(checkpointer.lock_wal(1, 1, SQLITE_SHM_EXCLUSIVE), SQLITE_OK);
    (&writer.map_wal_index())[kSaltOffset] = is_restarted ? 1 : 0;
    EXPECT_EQ(checkpointer.lock_wal(3, 1, SQLITE_SHM_EXCLUSIVE),
              is_restarted ? SQLITE_BUSY : SQLITE_OK);
    EXPECT_EQ(writer.lock_wal(3, 1, SQLITE_SHM_SHARED), is_restarted ? SQLITE_OK : SQLITE_BUSY);
  }
}

// With SQLITE_ENABLE_API_ARMOR, a connection that is being closed has no file names.
TEST(VfsTest, RollbackOfTwoDatabasesNeedsNoFileName) {
  DatabaseFile database;
  const std::string script =
      std::string("ATTACH 'file:second?vfs=pagepool&socket=") + socket_path +
      "' AS second; PRAGMA cache_size = 2; BEGIN; CREATE TABLE second.items (value);"
      "CREATE TABLE main.items AS SELECT zeroblob(100000)";
  ASSERT_EQ(database.run_script(script.c_str()), SQLITE_OK);
  extension_api.db_filename = [](sqlite3*, const char*) -> const char* { return nullptr; };
  EXPECT_EQ(database.run_script("ROLLBACK"), SQLITE_OK);
  extension_api.db_filename = sqlite3_db_filename;
}

// As below a shim that does not pass SQLITE_FCNTL_PDB on.
TEST(VfsTest, DatabaseWorksWithoutKnowingItsConnection) {
  DatabaseFile database;
  ASSERT_EQ(database.control_file(SQLITE_FCNTL_PDB), SQLITE_OK);
  EXPECT_EQ(database.run_script("PRAGMA synchronous = NORMAL; CREATE TABLE items (value)"),
            SQLITE_OK);
}

}  // namespace

int main(int argc, char** argv) {
  testing::InitGoogleTest(&argc, argv);
  if (argc != 3) return 2;
  socket_path = argv[2];
  sqlite3* connection = nullptr;
  sqlite3_auto_extension(reinterpret_cast<void (*)()>(copy_extension_api));
  sqlite3_open(":memory:", &connection);
  void* const library = ::dlopen((std::string(argv[1]) + ".so").c_str(), RTLD_NOW);
  if (library == nullptr) return 1;
  const auto initialize_extension =
      reinterpret_cast<decltype(&copy_extension_api)>(::dlsym(library, "sqlite3_extension_init"));
  const int result = initialize_extension(connection, nullptr, &extension_api);
  sqlite3_close(connection);
  return result == SQLITE_OK_LOAD_PERMANENTLY ? RUN_ALL_TESTS() : 1;
}
