// What the members answer to `haul archive`, and the conditions under which it changes the
// register.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "server/catalog/archive_register.h"

namespace haul::catalog {

// The ArchiveRegister::generation of a location that an upgrade has imported. A move has a higher
// one.
inline constexpr std::uint64_t kImportedLocationGeneration = 1;

// Of one member. Its log has all of them.
inline constexpr std::size_t kMaxListedDefectCount = 1000;

// An object that is missing or altered, or that cannot be checked.
struct ArchiveDefect {
  std::string key;  // Empty for a manifest or a tombstone, whose upload `cause` names.
  std::string cause;

  HAUL_FIELDS(key, cause)
};

struct PassProgress {
  std::uint64_t checked_upload_count = 0;
  bool is_finished = false;
  std::uint64_t defect_count = 0;
  std::vector<ArchiveDefect> defects;

  HAUL_FIELDS(checked_upload_count, is_finished, defect_count, defects)
};

// Of the objects with one truck's bytes, whether or not a record names them.
struct ObjectQuery {
  std::string truck;
  bool is_partial = false;  // Selects the exported prefixes instead of the complete objects.
  std::string cursor;
};

struct ObjectPage {
  std::vector<std::string> keys;
  std::string next_cursor;  // Empty on the last page.
};

struct ArchiveReport {
  ArchiveRegister archive_register;
  LocationHash configured_location = 0;  // As in ArchiveAnnouncement.
  std::string location_name;             // Empty without an export target.
  std::string failure;                   // Why it cannot use its target, or continue its pass.
  std::uint64_t exported_upload_count = 0;
  PassProgress progress;  // In the round of `archive_register`.

  HAUL_FIELDS(archive_register, configured_location, location_name, failure, exported_upload_count,
              progress)
};

struct MemberReport {
  std::string name;
  std::optional<ArchiveReport> report;  // Empty if it did not answer.
};

ArchiveRegister merge_reported_registers(const std::vector<MemberReport>& members);

// Both return the next register. They fail with kUnavailable unless every member has answered, and
// all have reached the same target; for a verification, that of the register.
Expected<ArchiveRegister> plan_move(const std::vector<MemberReport>& members);
Expected<ArchiveRegister> plan_verification(const std::vector<MemberReport>& members,
                                            bool accepts_loss);

}  // namespace haul::catalog
