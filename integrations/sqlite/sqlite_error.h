#pragma once

#include <sqlite3ext.h>

#include <new>
#include <pagepool/pagepool.hpp>
#include <stdexcept>
#include <string>

SQLITE_EXTENSION_INIT3

namespace pagepool::sqlite {

// A failure that has its own SQLite result code.
struct SqliteError : std::runtime_error {
  SqliteError(int code, const std::string& message)
      : std::runtime_error(message), result_code(code) {}

  int result_code;
};

// Returns the result code of `function`. An exception goes to SQLite's error log, and becomes
// `failure_code` unless a more specific code applies.
template <typename Function>
int convert_exceptions(int failure_code, Function function) {
  const auto log_failure = [](int result_code, const std::exception& exception) {
    sqlite3_log(result_code, "pagepool: %s", exception.what());
    return result_code;
  };
  try {
    return function();
  } catch (const SqliteError& error) {
    return log_failure(error.result_code, error);
  } catch (const Exception& error) {
    const bool is_full = error.get_error_code() == PAGEPOOL_RESOURCE_EXHAUSTED &&
                         (failure_code == SQLITE_IOERR_WRITE || failure_code == SQLITE_IOERR_FSYNC);
    return log_failure(is_full ? SQLITE_FULL : failure_code, error);
  } catch (const std::bad_alloc& error) {
    return log_failure(SQLITE_IOERR_NOMEM, error);
  } catch (const std::exception& error) {
    return log_failure(failure_code, error);
  }
}

// For a step whose failure SQLite cannot be told of.
template <typename Function>
void log_exceptions(Function function) {
  convert_exceptions(SQLITE_IOERR, [&] {
    function();
    return SQLITE_OK;
  });
}

}  // namespace pagepool::sqlite
