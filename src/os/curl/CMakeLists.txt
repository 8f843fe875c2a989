find_package(CURL REQUIRED GLOBAL)
add_layer(DEPENDS haul_base CURL::libcurl)
