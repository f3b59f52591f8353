#pragma once

#include <pagepool/sqlite_format.hpp>
