find_package(Boost 1.74 REQUIRED)
find_package(RapidJSON REQUIRED)
add_layer(DEPENDS haul_os_config haul_os_runtime haul_server_catalog haul_transport_tls haul_upload_protocol
                  absl::strings absl::time)
target_link_libraries(haul_server_api PRIVATE Boost::boost nlohmann_json::nlohmann_json)
# One thread runs every Asio handler, so the fences around them order nothing, and ThreadSanitizer
# does not support them.
target_compile_definitions(haul_server_api PRIVATE BOOST_ASIO_DISABLE_FENCED_BLOCK)
