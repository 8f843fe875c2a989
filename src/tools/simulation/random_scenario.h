// Draws paths, middleboxes, outages, crashes and files from a seed.
#pragma once

#include "tools/simulation/scenario.h"

namespace haul::simulation {

// Every check of the scenario is on, except that the 2 s of P2 are not required while a middlebox
// rewrites payload or forges acknowledgments. Failing explicitly may be its right outcome.
Scenario draw_scenario(std::uint64_t seed);

// A middlebox that strips or alters one kind of Multipath TCP option, or single ones of any kind.
emulator::MiddleboxBehavior draw_option_behavior(RandomSource& random);

}  // namespace haul::simulation
