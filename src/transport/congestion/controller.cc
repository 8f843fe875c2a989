#include "transport/congestion/controller.h"

#include <fmt/format.h>

#include <array>

#include "transport/congestion/adaptive.h"
#include "transport/congestion/bbr.h"
#include "transport/congestion/cubic.h"
#include "transport/congestion/linked_increase.h"

namespace haul::congestion {
namespace {

struct Algorithm {
  std::string_view name;
  std::shared_ptr<Group> (*create)(RandomSource& random);
};

template <IncreaseRule kRule>
std::shared_ptr<Group> create_linked_group(RandomSource& /*random*/) {
  return create_linked_increase_group(kRule);
}

class CubicGroup final : public Group {
 public:
  static std::shared_ptr<Group> create(RandomSource& /*random*/) {
    return std::make_shared<CubicGroup>();
  }
  std::unique_ptr<Controller> create_controller(TimePoint /*now*/, const PathInfo& path) override {
    return create_cubic_controller(path);
  }
};

class BbrGroup final : public Group {
 public:
  explicit BbrGroup(RandomSource& random) : random_(random) {}
  static std::shared_ptr<Group> create(RandomSource& random) {
    return std::make_shared<BbrGroup>(random);
  }
  std::unique_ptr<Controller> create_controller(TimePoint now, const PathInfo& path) override {
    return create_bbr_controller(now, path, random_);
  }

 private:
  RandomSource& random_;
};

constexpr std::array kAlgorithms = {
    Algorithm{"adaptive", [](RandomSource& /*random*/) { return create_adaptive_group(); }},
    Algorithm{"lia", create_linked_group<IncreaseRule::kLia>},
    Algorithm{"olia", create_linked_group<IncreaseRule::kOlia>},
    Algorithm{"balia", create_linked_group<IncreaseRule::kBalia>},
    Algorithm{"reno", create_linked_group<IncreaseRule::kReno>},
    Algorithm{"cubic", CubicGroup::create},
    Algorithm{"bbr", BbrGroup::create},
};

}  // namespace

std::vector<std::string> get_algorithm_names() {
  std::vector<std::string> names;
  names.reserve(kAlgorithms.size());
  for (const Algorithm& algorithm : kAlgorithms) names.emplace_back(algorithm.name);
  return names;
}

Expected<std::shared_ptr<Group>> create_group(std::string_view algorithm, RandomSource& random) {
  for (const Algorithm& candidate : kAlgorithms) {
    if (candidate.name == algorithm) return candidate.create(random);
  }
  return make_error(ErrorCause::kInvalidArgument,
                    "unknown congestion control '{}': expected one of {}", algorithm,
                    fmt::join(get_algorithm_names(), ", "));
}

}  // namespace haul::congestion
