add_layer(DEPENDS haul_base absl::any_invocable absl::hash spdlog::spdlog Threads::Threads)
