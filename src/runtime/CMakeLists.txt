add_layer(runtime DEPENDS haul_base haul_wire haul_mptcp absl::any_invocable spdlog::spdlog
                          Threads::Threads)
