#include "base/error.h"

#include <cstdio>
#include <cstdlib>

namespace haul {

void fail_check(const char* condition, const char* file, int line) {
  fmt::print(stderr, "{}:{}: internal invariant failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace haul
