find_package(tomlplusplus REQUIRED)
add_layer(DEPENDS haul_base absl::time spdlog::spdlog)
target_link_libraries(haul_os_config PRIVATE nlohmann_json::nlohmann_json
                                             tomlplusplus::tomlplusplus)
