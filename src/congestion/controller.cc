#include "congestion/controller.h"

#include <fmt/format.h>

#include <array>

#include "congestion/linked_increase.h"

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

constexpr std::array kAlgorithms = {
    Algorithm{"lia", create_linked_group<IncreaseRule::kLia>},
    Algorithm{"olia", create_linked_group<IncreaseRule::kOlia>},
    Algorithm{"balia", create_linked_group<IncreaseRule::kBalia>},
    Algorithm{"reno", create_linked_group<IncreaseRule::kReno>},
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
  return make_error(ErrorKind::kUsage, "unknown congestion control '{}': expected one of {}",
                    algorithm, fmt::join(get_algorithm_names(), ", "));
}

}  // namespace haul::congestion
