add_layer(DEPENDS haul_transport_mptcp OpenSSL::SSL
          TEST_DEPENDS haul_transport_tls_authority)

# Optional and x86-only: faster AES-GCM, above all with VAES, which OpenSSL 3.0 lacks.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY AND CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_compile_definitions(haul_transport_tls PRIVATE HAUL_HAS_IPSEC_MB)
  target_link_libraries(haul_transport_tls PRIVATE ${IPSEC_MB_LIBRARY})
endif()
